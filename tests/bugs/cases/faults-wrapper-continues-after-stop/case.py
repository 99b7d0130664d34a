"""Bug: Promises: O15 (no line is lost, none repeats), X1 (file operations of wrapper scripts take effect once, as in a
sequential run), U11.

Trigger: no fault. The wrapper is `set -e; ./model; echo "the model has completed"; echo completed >> jobs.log`.
SIGTERM (a time limit), then `--resume`.
"""

import signal
import subprocess
from pathlib import Path

from harness.processes import poll_until, require
from harness.scenario import Scenario, read_status, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict

WRAPPER = '#!/bin/sh\nset -e\n./model "$@"\necho "the model has completed"\necho completed >> jobs.log\n'


def check_stop(scenario: Scenario) -> Verdict:
    scenario.build_program("stepping_model.cpp", output="model")
    Path("job.sh").write_text(WRAPPER)
    Path("job.sh").chmod(0o755)
    command = ["./job.sh", "1000", "1"]
    expected_lines = subprocess.check_output(command, text=True).splitlines()
    Path("jobs.log").unlink()
    options = ["--nodes", 3, "--run-directory", "run"]
    launcher = scenario.start_reprise("run", *options, "--", *command, name="run")
    is_marked_early = False
    if not scenario.is_control:
        require(poll_until(lambda: read_status("run")["last_acknowledged_position"] > 0, 30), "no checkpoint")
        launcher.send_signal(signal.SIGTERM)
        require(launcher.poll(30) == 143, "the run did not stop")
        is_marked_early = "completed" in read_text("jobs.log")
        launcher = scenario.start_reprise("run", *options, "--resume", "--", *command, name="run")
    exit_status = launcher.poll(50)
    lines = read_text("run.stdout").splitlines()
    lost_lines = sorted(set(expected_lines) - set(lines))
    return (
        exit_status == 0 and lines == expected_lines and not is_marked_early and read_text("jobs.log") == "completed\n",
        "the output of an uninterrupted run, and one line in jobs.log that appears only at the end",
        (
            f"status {exit_status}, lost lines {lost_lines[:3]}, 'the model has completed'"
            f" {lines.count(expected_lines[-1])} times, jobs.log {read_text('jobs.log')!r}, which was"
            f" {'' if is_marked_early else 'not '}written at the stop"
        ),
    )


run_scenario(check_stop)
