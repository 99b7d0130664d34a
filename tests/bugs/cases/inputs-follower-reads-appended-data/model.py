"""Opens an input in its set-up, reads it at step 18, and saves what it has read."""
import time
from pathlib import Path
from small_model import Model
rows = open("rows.txt", "rb")
model = Model()
for step in range(40):
    model.advance_step(1)
    if step == 18:
        seen = rows.read()
    if step in (1, 24):
        model.runtime.wait(model.runtime.request_checkpoint())
    print("step", step, flush=True)
    time.sleep(0.15 if step < 24 else 0.6 if step < 33 else 0)
Path("result.txt").write_text(str(seen))
