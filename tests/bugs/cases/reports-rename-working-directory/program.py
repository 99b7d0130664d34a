import os
import pathlib
import sys

from small_model import Model

model = Model()
case_directory = os.getcwd()
os.mkdir("running")
os.chdir("running")
pathlib.Path("first.txt").write_text(str(model.advance_step(1)))
os.rename("../running", "../done")
if sys.argv[1] == "control":
    os.chdir(os.path.join(case_directory, "done"))
pathlib.Path("result.txt").write_text(str(model.advance_step(2)))
