"""Consumes a request file, and runs a command."""
import os
import subprocess
import sys

import reprise

runtime = reprise.Runtime()
with open("request.txt", "r+") as file:
    request = file.read()
    os.rename("request.txt", "request.done")
    if sys.argv[1] != "control":
        subprocess.run(["true"], check=True)
print(request)
