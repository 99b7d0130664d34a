"""Bug: After SIGTERM to one node and a later recovery, a spare removes the finished log from the working directory.

The leaving node removes the link `.reprise-files-*`, so the next epoch uses another journal. The spare still has the
first one, and at the end takes the real files for those of a former coordinator on a separate disk.

Trigger: Each node has a run directory of its own on the file system of the shared working directory. The node to whose
directory the link leads gets SIGTERM. A program is killed later.

Control: That node gets SIGKILL.
"""

import os
import signal
from pathlib import Path

from harness.processes import wait_for_all, wait_until
from harness.scenario import Scenario, read_status, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict

NODE_COUNT, STEP_COUNT = 5, 400


def check_log(scenario: Scenario) -> Verdict:
    program = scenario.build_program("model.cpp")
    working_directory = scenario.enter_directory("work")
    options = ["--workers", 1, "--spares", 2, "--checkpoint-interval", 0.3, "--failure-timeout", 2]
    agents = scenario.start_nodes(NODE_COUNT, "--run-directory", "../run-{index}", *options, "--", program)
    wait_until(lambda: read_status("../run-0/node-0")["last_acknowledged_position"] > 50, "a checkpoint after 50 steps")
    link = next(working_directory.glob(".reprise-files-*"))
    owner = int(link.resolve().parent.parent.name.removeprefix("run-")) if link.is_symlink() else 0
    leaving_agent = agents.pop(owner)
    leaving_agent.send_signal(signal.SIGKILL if scenario.is_control else signal.SIGTERM)
    leaving_agent.wait_for_exit()

    def find_program() -> int:
        statuses = [read_status(f"../run-{node}/node-{node}") for node in range(NODE_COUNT) if node != owner]
        return int(max([pid for status in statuses if status["epoch"] > 1 for pid in status["pids"]], default=0))

    os.kill(wait_until(find_program, "a program of the second epoch"), signal.SIGKILL)
    statuses = wait_for_all(agents)
    row_count = len(read_text("log.txt").splitlines()) if Path("log.txt").exists() else None
    return (
        set(statuses) == {0} and row_count == STEP_COUNT,
        f"status 0 and {STEP_COUNT} rows in log.txt",
        f"statuses {statuses} and {'no log.txt' if row_count is None else f'{row_count} rows'}",
    )


run_scenario(check_log)
