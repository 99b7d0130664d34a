"""Bug: Promises: O15 (each line appears once, whatever the restarts), U2 (a refusal leaves the run as it is).

Trigger: SIGINT some hundred lines after the last checkpoint; `--resume-from` with a misspelled name, which is
refused; then `--resume`. The control omits the refused command.
"""

import signal

from harness.processes import poll_until, require
from harness.scenario import Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict


def check_output(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("stepping_model.cpp", output="model"), "1500", "1"]
    options = ["--nodes", 3, "--checkpoint-interval", 60, "--run-directory", "run"]
    launcher = scenario.start_reprise("run", *options, "--", *command, name="run")
    require(poll_until(lambda: read_text("run.stdout").count("\n") > 500, 30), "the run printed too little")
    launcher.send_signal(signal.SIGINT)
    require(launcher.poll(15) == 130, "SIGINT did not end the run")
    if not scenario.is_control:
        launcher = scenario.start_reprise("run", *options, "--resume-from", "spinup", "--", *command, name="run")
        require(launcher.poll(20) in (1, 2), "the name spinup was not refused")
    exit_status = scenario.start_reprise("run", *options, "--resume", "--", *command, name="run").poll(45)
    lines = read_text("run.stdout").splitlines()
    return (
        exit_status == 0 and len(lines) == len(set(lines)) == 1501,
        "status 0 and 1501 lines, each once",
        f"status {exit_status} and {len(lines)} lines, {len(lines) - len(set(lines))} of them repeated",
    )


run_scenario(check_output)
