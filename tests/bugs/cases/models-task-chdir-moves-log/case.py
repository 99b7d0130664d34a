"""Bug: While a task has entered another directory, `main` reads and writes its own files there.

Trigger: a task enters a directory to call a library, and returns to the previous one before it ends. There is no
fault, and each node has two workers. The directory belongs to the process, and `main` runs at the same time.
"""

from harness.processes import require
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.trees import read_text, write_tree
from harness.verdict import Verdict


def check_log(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("tables.py"), "path" if scenario.is_control else "chdir"]
    results = []
    for name, options in ("sequential", "--sequential"), ("parallel", "--nodes 2 --workers 2"):
        directory = scenario.create_directory(name)
        write_tree(directory, {"tables/drag.txt": "0.5\n"})
        status = scenario.complete_run(options, command, directory).status
        row_counts = [len(read_text(directory / path).splitlines()) for path in ("model.log", "tables/model.log")]
        results.append(f"status {status}, {row_counts[0]} rows in model.log and {row_counts[1]} in tables/model.log")
    require(results[0].startswith("status 0, 20 rows"), f"the sequential run gave {results[0]}")
    return results[0] == results[1], results[0], results[1]


run_scenario(check_log)
