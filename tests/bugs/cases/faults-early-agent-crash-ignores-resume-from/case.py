"""Bug: Promises: U5 (`--resume-from NAME` continues from that checkpoint), F1 (an agent's crash changes no result),
O15.

Trigger: `reprise run --resume-from spin-up --accept-changed-program` (a corrected task), and one agent is killed
before the command's first epoch.
"""

import signal

from harness.processes import poll_until, require, send_signal
from harness.scenario import Scenario, find_agent, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict


def check_branch(scenario: Scenario) -> Verdict:
    options = ["--nodes", 4, "--run-directory", "run"]
    model = scenario.build_program("model.cpp", "-DFORCING=1", output="model")
    require(scenario.start_reprise("run", *options, "--", model, name="first").poll(30) == 0, "the first run failed")
    require(read_text("first.stdout") == "level 200\n", "the first run printed another level than 200")
    model = scenario.build_program("model.cpp", "-DFORCING=2", output="model")
    launcher = scenario.start_reprise(
        "run", *options, "--resume-from", "spin-up", "--accept-changed-program", "--", model, name="second"
    )
    if not scenario.is_control:
        require(poll_until(lambda: find_agent(launcher, 2), 10, 0.0005), "the agent of node 2 did not start")
        send_signal([find_agent(launcher, 2)], signal.SIGKILL)
    exit_status = launcher.poll(60)
    output = read_text("second.stdout")
    return (
        exit_status == 0 and output == "level 300\n",
        "status 0 and 'level 300' from the checkpoint spin-up at task 800",
        f"status {exit_status} and {output!r}; log: {read_text('second.stderr').splitlines()[:1]}",
    )


run_scenario(check_branch)
