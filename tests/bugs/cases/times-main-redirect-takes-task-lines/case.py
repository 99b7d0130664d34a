"""Bug: A task's output file loses its rows when `main` uses `contextlib.redirect_stdout` while that task runs.

Trigger: a task prints a table into its output file under `redirect_stdout`, and `main` captures a summary likewise.
There is no fault, and the node has two workers. The redirection of `main` replaces the task's `StreamRouter`.
"""

from harness.processes import require
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict

PATHS = ["model.log", "table_0.txt", "table_1.txt", "table_2.txt"]


def check_tables(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("tables.py"), "argument" if scenario.is_control else "redirect"]
    results = []
    for name, options in ("sequential", "--sequential"), ("parallel", "--nodes 1 --workers 2"):
        directory = scenario.create_directory(name)
        status = scenario.complete_run(options, command, directory).status
        row_counts = {path: len(read_text(directory / path).splitlines()) for path in PATHS}
        results.append(f"status {status} and the row counts {row_counts}")
    require(results[0].startswith("status 0"), f"the sequential run gave {results[0]}")
    return results[0] == results[1], results[0], results[1]


run_scenario(check_tables)
