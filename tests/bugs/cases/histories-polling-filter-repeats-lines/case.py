"""Bug: A recovery repeats the lines that a filter has read if that filter waits in select() or for a socket.

Trigger: The filter waits 5 ms in select() for each line, as for the reply of a server. The script of node 1 is killed.

Control: No process is killed.
"""

from harness.runs import LocalRun
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

STEP_COUNT = 200
FILTER = "perl -pe '$| = 1; select(undef, undef, undef, 0.005)'"


def check_output(scenario: Scenario) -> Verdict:
    script = f"{scenario.build_program('row_writer.cpp')} {STEP_COUNT} | {FILTER}"
    run = LocalRun(scenario)
    run.start_launcher(["--nodes", 2, "--checkpoint-interval", 0.2], ["bash", "-c", script])
    scenario.wait_for_checkpoint(run.run_directory, 80)
    if not scenario.is_control:
        run.kill_program(1)
    status = run.wait_for_exit()
    steps = [int(line.split()[1]) for line in run.read_lines()]
    return (
        status == 0 and steps == list(range(STEP_COUNT)),
        f"status 0 and each of {STEP_COUNT} lines once",
        f"status {status}, {STEP_COUNT - len(set(steps))} lost and {len(steps) - len(set(steps))} repeated lines "
        f"in {run.query_status()['epoch']} epochs",
    )


run_scenario(check_output)
