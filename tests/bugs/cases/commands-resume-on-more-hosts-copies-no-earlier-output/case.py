"""Bug: Outputs of a run's time on one host get no copies at a resume on more, and are lost with it (O2, O3, N12).

Trigger: separate disks. A run on one host is interrupted, resumed on four, interrupted, and resumed without the first
host. It exits with 0, and lacks the outputs of the first command. In the control, that command has two hosts.
Cause: on one machine, SharingDetector calls the directory shared, and no later command copies those outputs.
"""

import os
import signal

from harness.processes import require, wait_until
from harness.scenario import Scenario, run_scenario
from harness.site import Site
from harness.trees import describe_difference, read_tree
from harness.verdict import Verdict


def check_outputs(scenario: Scenario) -> Verdict:
    scenario.enter_directory("case")
    command = [scenario.build_program("branching_model.cpp"), "steps=60", "file=2", "name=10"]
    _, expected_files = scenario.run_reference(command)
    site = Site(scenario, 4)
    first_hosts = site.names[: 2 if scenario.is_control else 1]
    for host_names, pause_step, options in [(first_hosts, 20, []), (site.names, 40, ["--resume"])]:
        os.environ["PAUSE_STEP"] = str(pause_step)
        run = site.start_launcher("login", host_names, "--quiet", "--workers", 1, *options, "--", *command)
        wait_until(lambda: "paused" in run.error, f"step {pause_step}")
        run.send_signal(signal.SIGINT)
        require(run.wait_for_exit().status == 130, f"the run was not interrupted: {run.describe_result()}")
    del os.environ["PAUSE_STEP"]
    run = site.start_launcher("login", site.names[1:], "--quiet", "--workers", 1, "--resume", "--", *command)
    run.wait_for_exit(60)
    trees = [read_tree(site.disks[name] / "out") for name in site.names[1:]]
    files = {f"out/{name}": content for name, content in max(trees, key=len).items()}
    actual = f"status {run.status}, {describe_difference(expected_files, files)}"
    return (run.status, files) == (0, expected_files), "all outputs on one host", actual


run_scenario(check_outputs)
