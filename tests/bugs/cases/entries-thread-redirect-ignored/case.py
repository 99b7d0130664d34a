"""Bug: While a task redirects standard output, `redirect_stdout` in another thread captures nothing (status 0).

Trigger: a thread of the program captures its report while a task silences a solver, with two workers. The report goes
to the task's buffer. Control: the main thread captures the report.
"""

from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def compare_results(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("model.py"), "control" if scenario.is_control else "trigger"]
    expected = scenario.run_sequential(command)
    actual = scenario.complete_run("--nodes 1 --workers 2", command, scenario.create_directory("parallel"))
    return actual.result == expected.result, expected.describe_result(), actual.describe_result()


run_scenario(compare_results)
