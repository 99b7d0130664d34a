"""Bug: A deposed coordinator exits with status 0 while the others rewrite the run's files, if its cut heals.

The nodes of the later epoch acknowledge its outcome although they ignore it, and it takes that for a confirmation.

Trigger: `reprise node` on 3 hosts. Rank 0 is the last to exit, and loses the data network shortly before that. The
network returns once the others have begun to repeat the run.

Control: The network does not return.
"""

import os
import time

from harness.processes import wait_for_other_exits, wait_until
from harness.scenario import Scenario, run_scenario
from harness.site import Site
from harness.trees import read_text
from harness.verdict import Verdict

STEP_COUNT = 60
FAILURE_TIMEOUT_SECONDS = 6
EXIT_DELAY_SECONDS = 4


def count_rows() -> int:
    return len(read_text("log.txt").splitlines())


def check_status(scenario: Scenario) -> Verdict:
    marker = scenario.create_directory("direct") / "exit"
    os.environ["REPRISE_DIRECT_PATHS"] = str(marker.parent)
    command = [scenario.build_program("late_exit_model.cpp"), marker]
    scenario.enter_directory("work")
    site = Site(scenario, 3, is_shared=True)
    options = ["--workers", 1, "--checkpoint-interval", 0, "--failure-timeout", FAILURE_TIMEOUT_SECONDS]
    nodes = site.start_nodes(site.names, *options, "--", *command)
    wait_until(lambda: count_rows() == STEP_COUNT, "the last step", 90)
    wait_for_other_exits(command[0])
    site.run_on_host("wave1", "ip link set eth1 down")
    time.sleep(EXIT_DELAY_SECONDS)
    marker.touch()
    wait_until(lambda: count_rows() < STEP_COUNT, "the repeat")
    if not scenario.is_control:
        site.run_on_host("wave1", "ip link set eth1 up")
    status, row_count = nodes[0].poll(30), count_rows()
    is_right = status != 0 or row_count == STEP_COUNT
    return is_right, f"status 0 on node 0 only with {STEP_COUNT} rows", f"status {status} with {row_count} rows"


run_scenario(check_status)
