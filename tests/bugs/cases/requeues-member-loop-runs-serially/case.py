"""Bug: Independent members run almost serially if the program launches many steps of one member before the next.

Trigger: 8 workers; each cycle launches 1,000 tasks of 0.2 ms for each of 8 tiles in turn, which fit in the window. The
case counts the unfinished tasks, since a duration would depend on the load. The control has 32 workers.
"""

from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

MIN_TASK_COUNT = 4000


def check_lookahead(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("program.cpp"), 3]
    options = f"--nodes 1 --workers {32 if scenario.is_control else 8}"
    process = scenario.complete_run(options, command, scenario.directory, 90)
    require(process.status == 0, f"the run failed: {process.describe_result()}")
    task_count = int(process.output)
    return task_count >= MIN_TASK_COUNT, f"{MIN_TASK_COUNT} or more unfinished tasks at one time", f"{task_count}"


run_scenario(check_lookahead)
