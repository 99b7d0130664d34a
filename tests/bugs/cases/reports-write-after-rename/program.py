import os
import sys

from small_model import Model


def close_series(file):
    file.seek(0, os.SEEK_END)
    file.write("END\n")
    file.close()


model = Model()
old_series = open("series.txt", "r+")
if sys.argv[1] == "control":
    close_series(old_series)
os.rename("series.txt", "series.old")
with open("series.txt", "w") as new_series:
    for step in range(4):
        print(step, model.advance_step(step), file=new_series)
if sys.argv[1] == "trigger":
    close_series(old_series)
