"""Waits up to 5 s for delivery/ready before it creates its runtime, and saves that value or a default."""
import time
from pathlib import Path

from small_model import Model

path, value = Path("delivery/ready"), "default"
print("waiting", flush=True)
for _ in range(25):
    if path.exists():
        value = path.read_text()
        break
    time.sleep(0.2)
model = Model()
for step in range(20):
    if step == 5:
        model.runtime.wait(model.runtime.request_checkpoint())
    print("step", step, model.advance_step(1), flush=True)
    time.sleep(0.1 if step >= 10 else 0)
Path("result.txt").write_text(value)
