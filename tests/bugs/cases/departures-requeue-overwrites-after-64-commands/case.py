"""Bug: A requeued job repeats its `--overwrite`, and so deletes all its checkpoints, if 64 further commands of the job
have extended the run (N5, N3).

0.7.0 took the first command for carried out, and kept the checkpoints.
Trigger: A job starts a run with `--overwrite`, extends it 66 times with `--resume`, and is requeued. The control
extends it 3 times.
Cause: is_overwritten_command() takes a command that `history.commands` lacks for one whose run a later command has
overwritten, but that list has only the last 64 commands.
"""

from harness.processes import Process, require
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_requeue(scenario: Scenario) -> Verdict:
    directory = scenario.enter_directory("case")
    program = scenario.build_program("extensible_model.cpp")

    def run_month(month: int, restart_count: int) -> Process:
        option = "--overwrite" if month == 1 else "--resume"
        options = f"--nodes 1 --workers 1 --job-id job:{restart_count} {option}"
        return scenario.complete_run(options, [program, month], directory)

    def read_position() -> int:
        return int(scenario.query_status("run")["last_acknowledged_position"])

    for month in range(1, 5 if scenario.is_control else 68):
        process = run_month(month, 0)
        require(process.status == 0, f"month {month} failed: {process.describe_result()}")
    position = read_position()
    process = run_month(1, 1)
    return (
        read_position() == position,
        f"the checkpoint at task {position}",
        f"one at task {read_position()}, {process.describe_result()}",
    )


run_scenario(check_requeue)
