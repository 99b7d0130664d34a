"""Bug: In a task, a saved `sys.stdout` follows later redirections, so rows of an output file are lost.

Trigger: a task redirects standard output into its output file, gives `sys.stdout` to a CSV writer, and silences a
verbose function that uses the writer. There is no fault, the node has two workers, and only one task runs at a time.
All levels of redirection share one `StreamRouter`. Control: the writer gets the file itself.
"""

from harness.processes import require
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict


def check_table(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("residuals.py"), "file" if scenario.is_control else "stdout"]
    results = []
    for name, options in ("sequential", "--sequential"), ("parallel", "--nodes 1 --workers 2"):
        directory = scenario.create_directory(name)
        status = scenario.complete_run(options, command, directory).status
        results.append(f"status {status} and the rows {read_text(directory / 'table.csv').split()}")
    require(results[0].startswith("status 0"), f"the sequential run gave {results[0]}")
    return results[0] == results[1], results[0], results[1]


run_scenario(check_table)
