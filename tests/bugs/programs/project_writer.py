"""Creates, continues and replaces files in the directories of create_project_directories.py, around a checkpoint."""
import os
import shutil
from pathlib import Path

from reprise import OutputFile, Read
from small_model import Model


def write_tile(tile: Read, path: OutputFile) -> None:
    Path(path).write_text(f"{tile.sum()}\n")


os.umask(0o002)
model = Model()
os.makedirs("project/tables/daily")
os.mkdir("scratch", 0o700)
for name in ("project/tables/daily/1.txt", "project/new.log", "secret/new.log", "plain.log", "scratch/moved.txt"):
    Path(name).write_text("row\n")
os.rename("scratch/moved.txt", "project/moved.txt")
os.rename("project/new.log", "outside.log")
Path("project/earlier.log").read_text()
with open("project/earlier.log", "a") as log:
    log.write("row\n")
shutil.copymode("project/tables/daily/1.txt", "plain.log")
model.advance_step(0)
model.runtime.launch(write_tile, model.field[model.tiles[1]], "project/result.txt")
model.runtime.wait(model.runtime.request_checkpoint())
model.advance_step(0)
for old_name, new_name in (("secret", "archive"), ("scratch", "old-scratch")):
    os.rename(old_name, new_name)
    os.mkdir(old_name)
    model.runtime.launch(write_tile, model.field[model.tiles[1]], f"{old_name}/later.txt")
os.rename("plain.log", "plain.log.1")
os.close(os.open("plain.log", os.O_CREAT | os.O_WRONLY, 0o600))
for step in range(200):
    print("step", step, model.advance_step(step), flush=True)
