"""Write-protects an input and archives it with `cp -p`, before a checkpoint."""
import os
import subprocess

from small_model import Model

os.chmod("survey.txt", 0o440)
subprocess.run(["cp", "-p", "survey.txt", "archived-survey.txt"], check=True)
model = Model()
model.advance_step(0)
model.runtime.wait(model.runtime.request_checkpoint())
for step in range(200):
    print("step", step, model.advance_step(step), flush=True)
