"""Bug: Members that are launched one after another run almost serially if each begins with a task on shared state.

Trigger: 8 workers; each member's chain of 800 tasks begins with a draw from one random number generator. The case
counts the unfinished tasks, since a duration would depend on the load. In the control, each member has a generator.
"""

from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

MIN_TASK_COUNT = 1500


def check_lookahead(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("program.cpp"), "separate" if scenario.is_control else "shared"]
    process = scenario.complete_run("--nodes 1 --workers 8", command, scenario.directory, 90)
    require(process.status == 0, f"the run failed: {process.describe_result()}")
    task_count = int(process.output)
    return task_count >= MIN_TASK_COUNT, f"{MIN_TASK_COUNT} or more unfinished tasks at one time", f"{task_count}"


run_scenario(check_lookahead)
