"""Bug: An agent that receives SIGTERM after the last task does not exit until the whole program has (M4).

The agent of 0.7.0 left after 25 s. Now a shutdown of its machine waits for any post-processing, or ends in SIGKILL.
Trigger: One of three nodes receives SIGTERM while `main` computes after Runtime::finish(). In the control, `main`
computes between two steps.
Cause: With `is_finishing`, Coordinator::evacuate_overdue_nodes() returns and MembershipChanger::advance() releases no
node, and Agent::check_termination() no longer has a timeout inside an epoch.
"""

import os
import signal
import time

from harness.processes import wait_until
from harness.runs import Cluster
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

EXIT_TIMEOUT_SECONDS = 50


def check_termination(scenario: Scenario) -> Verdict:
    cluster = Cluster(scenario, 3)
    marker_directory = scenario.create_directory("markers")
    os.environ["REPRISE_DIRECT_PATHS"] = str(marker_directory)
    command = [scenario.build_program("blocking_model.cpp"), "main" if scenario.is_control else "end"]
    cluster.start_nodes(["--checkpoint-interval", 0.5], command)
    wait_until((marker_directory / "blocked").exists, "the long computation", 90)
    time.sleep(3)
    agent = cluster.agents.pop(1)
    agent.send_signal(signal.SIGTERM)
    agent_status = agent.poll(EXIT_TIMEOUT_SECONDS)
    (marker_directory / "gate").touch()
    run_status = cluster.wait_for_exit()
    return (
        agent_status == 143 and run_status == 0,
        f"status 143 of node 1 within {EXIT_TIMEOUT_SECONDS} s, and status 0 of the run",
        f"status {agent_status} of node 1, and status {run_status} of the run",
    )


run_scenario(check_termination)
