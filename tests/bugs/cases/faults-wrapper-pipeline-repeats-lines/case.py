"""Bug: Promises: O15, F1 (each line of standard output appears once; wrapper scripts are supported: docs/files.md,
docs/running.md).

Trigger: the wrapper script is `./model "$@" | sed -u 's/^/[model] /'` (an unbuffered filter), and one agent other
than the printer is killed.
"""

import signal
import subprocess
from pathlib import Path

from harness.processes import poll_until, require, send_signal
from harness.scenario import Scenario, find_agent, read_status, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict

WRAPPER = '#!/bin/sh\n./model "$@" | sed -u "s/^/[model] /"\n'


def check_output(scenario: Scenario) -> Verdict:
    scenario.build_program("stepping_model.cpp", output="model")
    Path("job.sh").write_text(WRAPPER)
    Path("job.sh").chmod(0o755)
    command = ["./job.sh", "1500", "3"]
    expected_lines = subprocess.check_output(command, text=True).splitlines()
    launcher = scenario.start_reprise("run", "--nodes", 3, "--run-directory", "run", "--", *command, name="run")
    require(poll_until(lambda: read_status("run")["last_acknowledged_position"] > 2000, 30), "no automatic checkpoint")
    if not scenario.is_control:
        send_signal([find_agent(launcher, 1)], signal.SIGKILL)
    exit_status = launcher.poll(60)
    require(scenario.is_control or "epoch 2 starts" in read_text("run.stderr"), "the kill caused no recovery")
    lines = read_text("run.stdout").splitlines()
    return (
        exit_status == 0 and lines == expected_lines,
        f"status 0 and the {len(expected_lines)} lines of a run without faults",
        (
            f"status {exit_status} and {len(lines)} lines: {len(lines) - len(set(lines))} repeated, "
            f"{len(set(expected_lines) - set(lines))} lost"
        ),
    )


run_scenario(check_output)
