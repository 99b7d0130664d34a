"""In each step, a task's script passes an open file to a command, which increments the number in it."""
import subprocess
import sys
import time

from reprise import Read
from small_model import Model

INCREMENT = "import os; os.pwrite(3, b'%04d' % (int(os.pread(3, 9, 0)) + 1), 0)"


def increment_counter(tile: Read, step: int) -> int:
    subprocess.run(["bash", "-c", 'exec 3<>counter; "$0" -c "$1"', sys.executable, INCREMENT], check=True)
    return step


model = Model()
for step in range(14):
    if step == 5:
        model.runtime.wait(model.runtime.request_checkpoint())
    model.runtime.wait(model.runtime.launch(increment_counter, model.field[model.tiles[0]], step))
    print("step", step, flush=True)
    time.sleep(0.15 if step >= 10 else 0)
