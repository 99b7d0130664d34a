"""Bug: A refused `reprise resize` leaves its count in force, so the run's spare becomes an active node.

Trigger: Under ssh, a run has 2 active nodes and a spare. A resize to 3 adds a host whose port is taken.

Control: The port is free.
"""

import os
from pathlib import Path

from harness.processes import poll_until, wait_until
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.site import Site
from harness.verdict import Verdict

LISTENER = "import signal, socket; server = socket.create_server(('', 15000)); print(1, flush=True); signal.pause()"


def check_resize(scenario: Scenario) -> Verdict:
    scenario.enter_directory("case")
    command = [scenario.build_program("selectable_model.cpp"), 1000000, "-"]
    os.environ["REPRISE_DIRECT_PATHS"] = str(scenario.directory / "fast")
    site = Site(scenario, 4)
    if not scenario.is_control:
        listener = site.start_on_host("wave4", PYTHON, "-c", LISTENER)
        wait_until(lambda: listener.output, "the listener")
    options = ["--quiet", "--workers", 1, "--nodes", 2, "--spares", 1, "--checkpoint-interval", 0.5]
    site.start_launcher("login", site.names[:3], *options, "--", *command)
    scenario.wait_for_checkpoint("run")
    Path("more-hosts").write_text("wave4:15000\n")
    arguments = ["--run-directory", "run", "--nodes", 3, "--hostfile", "more-hosts"]
    resize = scenario.run_reprise("resize", *arguments, timeout_seconds=90)

    def count_nodes() -> list[int]:
        states = [node["state"] for node in site.read_status()["nodes"]]
        return [states.count("running"), states.count("spare")]

    expected = (0, [3, 1]) if scenario.is_control else (1, [2, 1])
    poll_until(lambda: count_nodes() == expected[1], 30, 0.2)
    actual = resize.status, count_nodes()
    return actual == expected, expected, (actual, resize.describe_result())


run_scenario(check_resize)
