"""Bug: The launcher keeps the success of a cut-off coordinator while the others repeat the run and rewrite its files.

If that epoch then stops or loses a node, the launcher exits with status 0, and the files are incomplete.

Trigger: `reprise run` on 3 hosts. Rank 0 is the last to exit, and loses the data network just before that. The launcher
gets SIGTERM, as at a time limit, while the other hosts repeat the work.

Control: Rank 0 does not reach its end, so it reports no success.
"""

import os
import signal
from pathlib import Path

from harness.processes import poll_until, wait_for_other_exits, wait_until
from harness.scenario import Scenario, run_scenario
from harness.site import Site
from harness.trees import read_text
from harness.verdict import Verdict

STEP_COUNT = 60


def count_rows() -> int:
    return len(read_text("log.txt").splitlines())


def check_files(scenario: Scenario) -> Verdict:
    marker = scenario.create_directory("direct") / "exit"
    os.environ["REPRISE_DIRECT_PATHS"] = str(marker.parent)
    command = [scenario.build_program("late_exit_model.cpp"), marker]
    scenario.enter_directory("work")
    site = Site(scenario, 3, is_shared=True)
    options = ["--interface", "eth1", "--workers", 1, "--checkpoint-interval", 0]
    run = site.start_launcher("login", site.names, *options, "--", *command)
    wait_until(lambda: count_rows() == STEP_COUNT, "the last step", 90)
    wait_for_other_exits(command[0])
    site.run_on_host("wave1", "ip link set eth1 down")
    if not scenario.is_control:
        marker.touch()
    poll_until(lambda: run.poll() is not None or 0 < count_rows() < STEP_COUNT, 30)
    site.send_signal(run, signal.SIGTERM)
    status = run.wait_for_exit(60).status
    files = count_rows(), read_text(Path("latest.txt"))
    return (
        status == 143 or (status, files) == (0, (STEP_COUNT, f"{STEP_COUNT}\n")),
        f"status 143, or status 0 with {STEP_COUNT} steps in log.txt and latest.txt",
        f"status {status}, state {site.read_status().get('state')}, {files}",
    )


run_scenario(check_files)
