"""Bug: Promises: B3, F1 (after a program is killed or crashes, the run finishes with status 0; wrapper scripts are
supported: docs/files.md).

Trigger: a wrapper script with any command after the model (`echo`, `cp`), or `./model | tee log`; the model gets
SIGKILL on one node (out of memory).

The control sends the same signal to the same program without the wrapper.
"""

import signal
import subprocess
from pathlib import Path

from harness.processes import get_arguments, list_process_tree, poll_until, require, send_signal
from harness.scenario import Scenario, find_agent, read_status, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict

WRAPPER = '#!/bin/sh\n./model "$@"\necho "the model has ended" >&2\n'


def check_recovery(scenario: Scenario) -> Verdict:
    scenario.build_program("stepping_model.cpp", output="model")
    Path("job.sh").write_text(WRAPPER)
    Path("job.sh").chmod(0o755)
    arguments = ["1000", "1"]
    expected_output = subprocess.check_output(["./model", *arguments], text=True)
    launcher = scenario.start_reprise(
        "run",
        "--nodes",
        3,
        "--run-directory",
        "run",
        "--",
        "./model" if scenario.is_control else "./job.sh",
        *arguments,
        name="run",
    )
    require(poll_until(lambda: read_status("run")["last_acknowledged_position"] > 0, 30), "no checkpoint")
    pids = [
        pid
        for pid in list_process_tree(find_agent(launcher, 1))
        if get_arguments(pid)[1:] == arguments and get_arguments(pid)[0].endswith("model")
    ]
    require(len(pids) == 1, f"node 1 has {len(pids)} processes of the model")
    send_signal(pids, signal.SIGKILL)
    exit_status = launcher.poll(45)
    is_equal = read_text("run.stdout") == expected_output
    state = "no exit within 45 s" if exit_status is None else f"status {exit_status}"
    return (
        exit_status == 0 and is_equal,
        "a recovery, status 0 and the output of a run without faults",
        (
            f"{state} in epoch {read_status('run')['epoch']}, and {'that' if is_equal else 'incomplete'} output; "
            f"log: {read_text('run/reprise.log')[20:130]!r}"
        ),
    )


run_scenario(check_recovery)
