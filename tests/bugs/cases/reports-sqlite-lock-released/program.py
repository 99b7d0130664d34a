import sqlite3
import subprocess
import sys

from small_model import STEP_COUNT, Model

SUMMARY_SCRIPT = """
import sqlite3
database = sqlite3.connect("series.db")
database.execute("insert into series select -1, count(*) from series")
database.commit()
database.close()
"""

model = Model()
writer = sqlite3.connect("series.db")
writer.execute("pragma journal_mode=wal")
writer.execute("create table series(step, volume)")
reader = sqlite3.connect("series.db") if sys.argv[1] == "trigger" else writer
reader.execute("select count(*) from series").fetchall()
for step in range(STEP_COUNT):
    writer.execute("insert into series values(?, ?)", (step, model.advance_step(step)))
    writer.commit()
    if step % 30 == 29:
        subprocess.run([sys.executable, "-c", SUMMARY_SCRIPT], check=True)
reader.close()
writer.close()
