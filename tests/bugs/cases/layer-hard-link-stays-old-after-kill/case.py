"""Bug: If the agent is killed, another hard link of a file that `main` has written keeps the old content.

Trigger: `main` appends to a log that has a second hard link. All processes are killed after a checkpoint.

Control: The run ends by itself.
"""

import os
import signal

from harness.processes import list_process_tree, send_signal, wait_until
from harness.runs import LocalRun
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_other_link(scenario: Scenario) -> Verdict:
    run = LocalRun(scenario, {"model.log": "job 1\n"})
    log, other_link = run.working_directory / "model.log", run.directory / "other-link.log"
    os.link(log, other_link)
    run.start_launcher(["--nodes", "2", "--checkpoint-interval", "0.5"], [scenario.build_program("linked_log.cpp")])
    wait_until(lambda: run.get_checkpoint_position() > 0, "the first checkpoint")
    if not scenario.is_control:
        pids = list_process_tree(run.launcher.pid)
        send_signal(pids, signal.SIGSTOP)
        send_signal(pids, signal.SIGKILL)
    run.wait_for_exit()
    return other_link.read_text() == log.read_text(), repr(log.read_text()), repr(other_link.read_text())


run_scenario(check_other_link)
