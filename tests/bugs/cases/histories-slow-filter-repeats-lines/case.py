"""Bug: A recovery repeats lines if a filter needs more than 2 s for the lines that it has read at once.

Trigger: Rank 1's script `./model >(xargs -L 1 COMMAND) > model.log` is killed after a checkpoint. COMMAND takes 50 ms
for each of the first 80 lines, as on an overloaded machine.

Control: No process is killed.
"""

from harness.runs import LocalRun
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

STEP_COUNT = 200
OPTIONS = ["--nodes", 2, "--checkpoint-interval", 0.5]


def check_output(scenario: Scenario) -> Verdict:
    command = """sh -c 'if [ $2 -lt 80 ]; then sleep 0.05; fi; echo "$@"' sh"""
    script = f"{scenario.build_program('row_writer.cpp')} {STEP_COUNT} >(xargs -L 1 {command}) > model.log; wait"
    run = LocalRun(scenario)
    run.start_launcher(OPTIONS, ["bash", "-c", script])
    scenario.wait_for_checkpoint(run.run_directory, 80)
    if not scenario.is_control:
        run.kill_program(1)
    status = run.wait_for_exit()
    steps = [int(line.split()[1]) for line in run.read_lines() if line.startswith("row ")]
    return (
        status == 0 and steps == list(range(STEP_COUNT)),
        f"status 0 and each of {STEP_COUNT} lines once",
        f"status {status}, {STEP_COUNT - len(set(steps))} lost and {len(steps) - len(set(steps))} repeated lines",
    )


run_scenario(check_output)
