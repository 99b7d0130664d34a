"""Bug: Some recoveries of `./model | xargs -L 1 echo` repeat lines, since one scan takes the busy xargs for idle.

Trigger: The script of node 1 is killed after each checkpoint. The run has two CPUs.

Control: No process is killed.
"""

import os

from harness.runs import LocalRun
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

STEP_COUNT = 400
FILTER = "xargs -L 1 echo"


def check_output(scenario: Scenario) -> Verdict:
    script = f"{scenario.build_program('row_writer.cpp')} {STEP_COUNT} | {FILTER}"
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-2:])
    run = LocalRun(scenario)
    run.start_launcher(["--nodes", 2, "--checkpoint-interval", 0.2], ["bash", "-c", script])
    position = 100
    while position < STEP_COUNT - 80 and not scenario.is_control:
        scenario.wait_for_checkpoint(run.run_directory, position + 1)
        lines = run.read_lines()
        if len(lines) != len(set(lines)):
            break
        run.kill_program(1)
        position = run.get_checkpoint_position()
    status = run.wait_for_exit()
    steps = [int(line.split()[1]) for line in run.read_lines()]
    return (
        status == 0 and steps == list(range(STEP_COUNT)),
        f"status 0 and each of {STEP_COUNT} lines once",
        f"status {status}, {STEP_COUNT - len(set(steps))} lost and {len(steps) - len(set(steps))} repeated lines "
        f"in {run.query_status()['epoch']} epochs",
    )


run_scenario(check_output)
