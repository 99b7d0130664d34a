"""Bug: Regression: after a killed launcher, `--resume` repeats lines if the user has rotated the log.

Trigger: `reprise run ... > job.out` is killed with SIGKILL, as at a wall-time limit. Then `mv job.out job.out.1;
reprise run --resume ... > job.out`.

Control: The resumed run writes to another path.
"""

from harness.processes import find_processes, kill_all, wait_until
from harness.scenario import Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict


def check_output(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("stepping_model.cpp"), 900, 1]
    options = "run --quiet --run-directory run --nodes 2 --workers 1 --checkpoint-interval 0".split()
    process = scenario.start_reprise(*options, "--", *command, name="job")
    wait_until(lambda: "step 400 " in process.output, "step 400")
    kill_all([process])
    wait_until(lambda: not find_processes(scenario.reprise) + find_processes(command[0]), "the end of all processes")
    (scenario.directory / "job.stdout").rename("job.stdout.1")
    process = scenario.run_reprise(*options, "--resume", "--", *command, name="next" if scenario.is_control else "job")
    lines = (read_text("job.stdout.1") + process.output).splitlines()
    result = process.status, len(set(lines)), len(lines) - len(set(lines))
    return result == (0, 901, 0), "status, distinct lines and repeated lines (0, 901, 0)", result


run_scenario(check_output)
