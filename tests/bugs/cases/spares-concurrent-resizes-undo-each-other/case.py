"""Bug: Concurrent `resize` commands undo each other, and one can take the refusal of another.

Trigger: Three commands at once, one of which is invalid. In the control, each starts after the previous has returned.
Cause: All commands shared one request file and one refusal file.
"""

import os

from harness.processes import wait_for_all, wait_until
from harness.runs import LocalRun
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_resizes(scenario: Scenario) -> Verdict:
    os.environ["REPRISE_DIRECT_PATHS"] = str(scenario.directory / "gate")
    host_file = scenario.directory / "hosts"
    host_file.write_text("alder\n")
    run = LocalRun(scenario, {"seed.txt": "7\n"})
    model = scenario.build_program("gated_model.cpp", "-DBUILD_NUMBER=1")
    run.start_launcher(["--nodes", 3, "--checkpoint-interval", 0.5], [model])
    wait_until(run.get_checkpoint_position, "the first checkpoint")
    commands = []
    for options in (["--nodes", 2], ["--nodes", 5], ["--nodes", 9, "--hostfile", host_file]):
        commands.append(scenario.start_reprise("resize", "--run-directory", run.run_directory, *options))
        if scenario.is_control:
            commands[-1].poll(20)
    statuses = wait_for_all(commands, 60)
    active_count = [node["state"] for node in run.query_status()["nodes"]].count("running")
    is_right = statuses == [0, 0, 1] and active_count in (2, 5)
    return is_right, "the statuses [0, 0, 1], and 2 or 5 active nodes", f"{statuses} and {active_count}"


run_scenario(check_resizes)
