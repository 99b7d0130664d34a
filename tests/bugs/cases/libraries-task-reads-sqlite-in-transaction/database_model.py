"""Tasks select the committed rows while `main` has an open transaction. The argument is SQLite's `synchronous`."""
import sqlite3
import sys

import reprise


def sum_levels() -> float:
    connection = sqlite3.connect("levels.db")
    (total,) = connection.execute("select sum(level) from levels").fetchone()
    connection.close()
    return float(total)


runtime = reprise.Runtime()
database = sqlite3.connect("levels.db")
database.execute(f"pragma synchronous={sys.argv[1]}")
database.execute("create table levels(level)")
database.execute("insert into levels values (5)")
database.commit()
database.execute("insert into levels values (7)")
print("sum", runtime.wait(runtime.reduce("sum", runtime.launch_index(sum_levels, 3))))
database.commit()
database.close()
