"""Bug: reports-sqlite-lock-released.

Trigger: the program has two connections to one SQLite database in WAL mode, and a child process adds a summary row
every 30 steps. The control has one connection.
"""

import contextlib
import sqlite3

from harness.comparison import compare_results, run_program, run_reference_program
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def read_rows(result):
    with contextlib.closing(sqlite3.connect(result.directory / "series.db")) as database:
        return database.execute("select * from series").fetchall()


def check_scenario(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.find_source("program.py"), "control" if scenario.is_control else "trigger"]
    expected = run_reference_program(scenario, command)
    actual = run_program(scenario, command, "--nodes 3")
    if actual.status != 0:
        return compare_results(expected, actual)
    expected_rows, actual_rows = read_rows(expected), read_rows(actual)
    return expected_rows == actual_rows, f"{len(expected_rows)} rows", f"{len(actual_rows)} rows with status 0"


run_scenario(check_scenario)
