import os
import pathlib
import py_compile
import shutil
import sys

from small_model import Model

os.mkdir("generated")
pathlib.Path("generated/kernel.py").write_text("DRAG = 3\n")
py_compile.compile("generated/kernel.py", cfile=None if sys.argv[1] == "trigger" else "generated/kernel.pyc")
model = Model()
model.advance_step(1)
shutil.rmtree("generated")
model.advance_step(2)
