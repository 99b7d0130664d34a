"""Bug: A run idles for 30 s after a process has exited, although rank 0 waits for the result of its task.

Trigger: no fault. A thread of a task calls exit(3) on node 2, to which the others have no connection yet. _exit() has
the same effect. In the control, the task's own thread calls exit(3).
"""

import time

from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

MAX_SECONDS = 20


def check_exit_time(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("model.cpp"), "exit" if scenario.is_control else "thread"]
    start_time = time.monotonic()
    status = scenario.complete_run("--nodes 3 --workers 1", command, scenario.directory, 60).status
    seconds = time.monotonic() - start_time
    is_right = status == 3 and seconds < MAX_SECONDS
    return is_right, f"status 3 within {MAX_SECONDS} s", f"status {status} after {seconds:.0f} s"


run_scenario(check_exit_time)
