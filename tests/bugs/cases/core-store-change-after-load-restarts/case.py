"""Bug: The run restarts with synchronous launches when `main` rewrites a store directly after `load_fields`.

Trigger: Three nodes with two workers load large chunks, parts of which they then send to each other.
Control: The program reads the field first.
"""

from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_restart(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("model.cpp"), int(scenario.is_control)]
    run = scenario.complete_run("--nodes 3 --workers 2", command, scenario.create_directory("work"))
    is_expected = run.result == (0, "level 4\n") and "launches wait for their tasks" not in run.error
    return is_expected, "level 4, and no restart", run.describe_result()


run_scenario(check_restart)
