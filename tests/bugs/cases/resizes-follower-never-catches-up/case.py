"""Bug: `reprise resize` does not return if the program's own code takes most of its time, so that the fast-forward of a
new node never catches up.

Trigger: `main` takes 10 ms in each step. In the control, the tasks do.
"""

from harness.processes import wait_until
from harness.scenario import Scenario, read_status, run_scenario
from harness.verdict import Verdict

TASK_COUNT_AFTER_FIVE_SECONDS = 1500


def check_resize(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("model.cpp"), int(scenario.is_control)]
    scenario.start_run("--nodes 2 --workers 1 --checkpoint-interval 0.5", command, scenario.enter_directory("case"))
    wait_until(lambda: read_status("run")["last_acknowledged_position"] > TASK_COUNT_AFTER_FIVE_SECONDS, "5 s", 120)
    resize = scenario.run_reprise("resize", "--run-directory", "run", "--nodes", 3, timeout_seconds=30)
    return resize.status is not None, "the exit of reprise resize", resize.describe_result()


run_scenario(check_resize)
