"""Bug: The run restarts with synchronous launches when `main` rewrites a file after it has waited for its only reader.

Trigger: A worker posts the task's result, and then scatters a large subset, so the wait returns before its end.
Control: The subset is small.
"""

from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_restart(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("model.cpp", "-O2"), 2 if scenario.is_control else 1 << 21]
    run = scenario.complete_run("--nodes 1 --workers 2", command, scenario.create_directory("work"))
    is_expected = run.result == (0, "total 45\n") and "epoch" not in run.error
    return is_expected, "total 45, and no restart", run.describe_result()


run_scenario(check_restart)
