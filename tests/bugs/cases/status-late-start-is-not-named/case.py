"""Bug: While the program of one node does not start, the status is `running` and has no message.

Trigger: 3 machines. The wrapper script of node 2 waits for a file, which the control creates first.
"""

import os

from harness.processes import poll_until
from harness.runs import Cluster, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

SCRIPT = 'while [ "$IS_LATE" = 1 ] && [ ! -e "$REPRISE_DIRECT_PATHS" ]; do sleep 0.1; done; exec "$@"'


def check_status(scenario: Scenario) -> Verdict:
    command = ["sh", "-c", SCRIPT, "sh", scenario.build_program("renaming_model.cpp"), 20]
    start_path = scenario.directory / "start"
    os.environ["REPRISE_DIRECT_PATHS"] = str(start_path)
    if scenario.is_control:
        start_path.touch()
    cluster = Cluster(scenario, 3)
    for index in range(3):
        os.environ["IS_LATE"] = str(int(index == 2))
        cluster.start_node(index, [], command)
    is_named = scenario.is_control or poll_until(lambda: "program on node 2" in cluster.query_status(0)["message"], 60)
    message = cluster.query_status(0)["message"]
    start_path.touch()
    status = cluster.wait_for_exit(90)
    return (
        is_named and status == 0,
        "a message that names node 2, and status 0",
        format_outcome(cluster, status, f"after the message '{message}'"),
    )


run_scenario(check_status)
