"""Bug: A recovery under a script does not find the pinned program, and the unfinished run ends with status 0.

Trigger: `./model | tee log` runs, ./model is deleted as by `make clean`, and rank 0's program is killed.

Control: The program is killed, but its file stays.
"""

import os
import shutil
import signal
from pathlib import Path

from harness.comparison import run_program
from harness.processes import Process, get_arguments, list_process_tree, require, send_signal
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict, select_outcome

STEP_COUNT = 150


def check_recovery(scenario: Scenario) -> Verdict:
    program = scenario.build_program("row_writer.cpp")

    def copy_program(directory: Path) -> None:
        shutil.copy(program, directory / "model")

    def inject_fault(launcher: Process, run_directory: str) -> None:
        scenario.wait_for_checkpoint(run_directory)
        pids = list_process_tree(scenario.find_program(run_directory, 0))
        targets = [pid for pid in pids if get_arguments(pid)[:1] == ["./model"]]
        require(targets, "rank 0 has no program")
        if not scenario.is_control:
            os.remove(f"{run_directory.removesuffix('.run')}/model")
        send_signal(targets, signal.SIGKILL)

    command = ["bash", "-c", f"./model {STEP_COUNT} | tee log"]
    result = run_program(scenario, command, "--nodes 2 --checkpoint-interval 0.5", copy_program, inject_fault)
    line_counts = len(result.output.splitlines()), result.files.get("log", b"").count(b"\n")
    return (
        select_outcome(result.status == 0 and line_counts == (STEP_COUNT, STEP_COUNT), result.status != 0),
        f"status 0 and {STEP_COUNT} printed and logged lines",
        f"status {result.status}, {line_counts} lines, {result.error[-120:]}",
    )


run_scenario(check_recovery)
