"""Bug: A successful run has no final checkpoint if a spare is paused shortly before its end.

Trigger: 2 nodes and 1 spare, whose agent gets SIGSTOP before the last step. The control has no signal.
"""

import os
import signal

from harness.processes import send_signal, wait_until
from harness.scenario import Scenario, find_agent, read_status, run_scenario
from harness.verdict import Verdict


def check_final_checkpoint(scenario: Scenario) -> Verdict:
    gate_path = scenario.directory / "gate"
    os.environ["REPRISE_DIRECT_PATHS"] = str(gate_path)
    options = "--nodes 2 --spares 1 --workers 1 --checkpoint-interval 600"
    launcher = scenario.start_run(options, [scenario.build_program("program.cpp")], scenario.directory)
    scenario.wait_for_named_checkpoint("run", "first")
    wait_until(lambda: read_status("run")["spares"], "the spare")
    agent = wait_until(lambda: find_agent(launcher, read_status("run")["spares"][0]), "the agent of the spare")
    if not scenario.is_control:
        send_signal([agent], signal.SIGSTOP)
    gate_path.touch()
    launcher.wait_for_exit(90)
    actual = launcher.status, [checkpoint["name"] for checkpoint in scenario.list_checkpoints("run")]
    return actual == (0, ["final", "first"]), "status 0, and the checkpoints final and first", (actual, launcher.error)


run_scenario(check_final_checkpoint)
