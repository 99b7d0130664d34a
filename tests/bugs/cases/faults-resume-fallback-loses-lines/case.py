"""Bug: Promises: O15 (no line of standard output is lost), U1 (`--resume` takes the newest checkpoint that the program
matches).

Trigger: a run is stopped with SIGTERM at about step 600. The user changes an argument that takes effect after the
checkpoint "spin-up" (step 100) and passes

The control names the same checkpoint with --resume-from.
"""

import signal
import subprocess

from harness.processes import poll_until, require
from harness.scenario import Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict


def check_output(scenario: Scenario) -> Verdict:
    model = scenario.build_program("model.cpp")
    reference = subprocess.Popen([model, "5"], stdout=subprocess.PIPE, text=True)
    options = ["--nodes", 3, "--run-directory", "run"]
    launcher = scenario.start_reprise("run", *options, "--", model, 2, name="first")
    require(poll_until(lambda: read_text("first.stdout").count("\n") > 600, 30), "the first run printed too little")
    launcher.send_signal(signal.SIGTERM)
    require(launcher.poll(30) == 143, "the first run did not stop")
    options += ["--resume-from", "spin-up"] if scenario.is_control else ["--resume"]
    exit_status = scenario.start_reprise("run", *options, "--", model, 5, name="second").poll(50)
    require(
        "from the checkpoint at task 300;" in read_text("second.stderr"), "the second run did not start from spin-up"
    )
    printed_lines = set((read_text("first.stdout") + read_text("second.stdout")).splitlines())
    lost_lines = [line for line in reference.communicate()[0].splitlines() if line not in printed_lines]
    return (
        exit_status == 0 and not lost_lines,
        "status 0, and every line of the program with the new forcing in some output",
        f"status {exit_status} and {len(lost_lines)} lines that were never printed {lost_lines[:1]}",
    )


run_scenario(check_output)
