import os
import sys

from small_model import Model

print(Model().advance_step(1))
if sys.argv[1] == "trigger":
    os.mknod("DONE")
else:
    open("DONE", "x").close()
