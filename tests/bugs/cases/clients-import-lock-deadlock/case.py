"""Bug: An `import` in `main` after output tasks hangs for ever if such a task imports a module too.

Trigger: the script lies in the output directory. Output tasks `import gzip` (libraries import lazily too), and
`main` then has `import statistics`. 2 workers.

Control: the program imports before the launches.
"""

import shutil

from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_import(scenario: Scenario) -> Verdict:
    for attempt in range(4):  # The calling thread may run the tasks itself.
        directory = scenario.create_directory(f"work-{attempt}")
        shutil.copy(scenario.source_directory / "late_import.py", directory)
        command = [PYTHON, "late_import.py", "before" if scenario.is_control else "after"]
        actual = scenario.complete_run("--nodes 2 --workers 2", command, directory, 20)
        if actual.result != (0, "mean 20.0\n"):
            break
    return actual.result == (0, "mean 20.0\n"), "status 0, 'mean 20.0'", actual.describe_result()


run_scenario(check_import)
