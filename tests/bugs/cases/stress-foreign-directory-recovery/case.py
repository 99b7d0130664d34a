"""Bug: A run that appends to a colleague's group-writable file survives no failure, and cannot be resumed.

Trigger: `main` appends to a 0664 file of another user in a sticky directory (as /tmp or /scratch); one program is
killed after a checkpoint. The run must stop at the first `open` instead, with the file unchanged.
"""

import os

from harness.runs import select_error
from harness.scenario import FIRST_USER_ID, SECOND_USER_ID, Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict


def check_product(scenario: Scenario) -> Verdict:
    scenario.share_installation()
    model = scenario.build_program("gauge_table.cpp", output="model")
    work = scenario.create_directory("work", FIRST_USER_ID)
    # The table belongs to a colleague, and the group may write to it. The control omits the directory's sticky bit.
    group_id = 61010
    project = scenario.create_directory("project", SECOND_USER_ID, 0o777 if scenario.is_control else 0o1777)
    table = project / "gauges.txt"
    table.write_text("row level\n")
    os.chown(table, SECOND_USER_ID, group_id)
    table.chmod(0o664)

    def start_run(name, *options):
        return scenario.start_process(
            [
                scenario.reprise,
                "run",
                "--nodes",
                "3",
                "--run-directory",
                "run",
                "--quiet",
                *options,
                "--",
                model,
                table,
                "append",
            ],
            work,
            name,
            user_id=FIRST_USER_ID,
            group_ids=[group_id],
        )

    process = start_run("run")
    if not scenario.is_control:
        status = process.wait_for_exit(40).status
        actual = (status, table.read_text(), "gauges.txt, whose directory does not let" in read_text("run.stderr"))
        return actual == (1, "row level\n", True), "status 1, the unchanged file, and the message", actual
    scenario.wait_for_checkpoint(work / "run", min_position=30)
    scenario.signal_program(work / "run", 1)
    exit_status = process.wait_for_exit(40).status
    actual_text = f"status {exit_status}"
    if exit_status != 0:
        actual_text += (
            f" ({select_error(read_text('run.stderr'))}), status"
            f" {start_run('resume', '--resume').wait_for_exit(40).status} at --resume"
        )
    line_count = len(table.read_text().splitlines())
    return exit_status == 0 and line_count == 7, "status 0 and 7 lines", f"{actual_text}, {line_count} lines"


run_scenario(check_product)
