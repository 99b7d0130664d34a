"""Bug: A run without a fault ends with status 1, because a thread of `main` starts a process that no task uses.

The thread waits for the running task. That task waits for a thread of its own, so after 2 s the run restarts with
synchronous launches. The repeated task fails in `mkdir`, since its scratch directory has stayed.

Trigger: `main` writes a log and compresses it in a thread pool. Control: it compresses the log on the main thread.
"""

from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def compare_results(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("model.py"), "control" if scenario.is_control else "trigger"]
    expected = scenario.run_sequential(command)
    actual = scenario.complete_run("--nodes 1 --workers 2", command, scenario.create_directory("parallel"))
    return actual.result == expected.result, expected.describe_result(), actual.describe_result()


run_scenario(compare_results)
