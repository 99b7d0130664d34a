"""Bug: The files of a Python library inside a compiled model lose their buffered data at a successful end.

Trigger: a module under `reprise_call_python` keeps a table open, and closes it with `atexit`, or leaves that to the
interpreter.
"""

import os

from harness.processes import ScenarioError
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_table(scenario: Scenario) -> Verdict:
    program = scenario.build_program("model.f90", "-O2", "-g", "-lreprise_python")
    scenario.copy_source("diagnostics.py")
    os.environ["PYTHONPATH"] += f":{scenario.directory}"
    os.environ["SHOULD_FLUSH"] = "1" if scenario.is_control else ""
    directory = scenario.create_directory("work")
    actual = scenario.complete_run("--nodes 2 --workers 1", [program], directory)
    if actual.status != 0:
        raise ScenarioError(actual.describe_result())
    row_count = len((directory / "diagnostics.csv").read_text().splitlines())
    return row_count == 100, "100 rows in diagnostics.csv", f"{row_count} rows and status 0"


run_scenario(check_table)
