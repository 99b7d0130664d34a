"""Usage: model.py PATH. Waits for the delivery of PATH before it creates its runtime."""
import sys
import time
from pathlib import Path

from small_model import Model

path = Path(sys.argv[1])
print("waiting", flush=True)
while not path.exists():
    time.sleep(0.2)
source = int(path.read_text())
model = Model()
for step in range(20):
    if step == 5:
        model.runtime.wait(model.runtime.request_checkpoint())
    print("step", step, model.advance_step(source), flush=True)
    time.sleep(0.1 if step >= 10 else 0)
