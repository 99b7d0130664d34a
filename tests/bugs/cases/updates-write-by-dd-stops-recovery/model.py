"""Each task writes one record at its offset, and nothing reads the file."""
import subprocess
import time

from reprise import Read
from small_model import Model


def write_file(tile: Read, step: int) -> int:
    command = ["dd", "of=records.bin", "bs=8", f"seek={step}", "conv=notrunc", "status=none"]
    subprocess.run(command, input=b"%08d" % step, check=True)
    return step


model = Model()
for step in range(16):
    if step == 5:
        model.runtime.wait(model.runtime.request_checkpoint())
    model.runtime.wait(model.runtime.launch(write_file, model.field[model.tiles[0]], step))
    print("step", step, flush=True)
    time.sleep(0.1 if step >= 10 else 0)
