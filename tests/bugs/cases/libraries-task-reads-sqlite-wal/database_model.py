"""Inserts a row in `main`, and selects it in tasks. The argument is SQLite's journal mode."""
import sqlite3
import sys

import reprise


def sum_levels() -> float:
    connection = sqlite3.connect("file:levels.db?mode=ro", uri=True)
    (total,) = connection.execute("select sum(level) from levels").fetchone()
    connection.close()
    return float(total)


runtime = reprise.Runtime()
database = sqlite3.connect("levels.db")
database.execute(f"pragma journal_mode={sys.argv[1]}")
database.execute("create table levels(level)")
database.execute("insert into levels values (5)")
database.commit()
print("sum", runtime.wait(runtime.reduce("sum", runtime.launch_index(sum_levels, 3))))
database.close()
