import os
import subprocess
import sys
import tempfile

from small_model import Model

model = Model()
with tempfile.TemporaryDirectory(dir=".") as directory:
    path = os.path.join(directory, "series")
    command = f"gzip -n < {path} > series.gz"
    if sys.argv[1] == "trigger":
        os.mkfifo(path)
        compressor = subprocess.Popen(command, shell=True)
    with open(path, "w") as file:
        print(model.advance_step(1), file=file)
    if sys.argv[1] == "control":
        compressor = subprocess.Popen(command, shell=True)
    compressor.wait()
