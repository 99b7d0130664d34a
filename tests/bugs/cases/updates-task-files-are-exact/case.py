"""Bug: A recovery and a resume repeated the updates that tasks had made to files after the checkpoint, or stopped.

Trigger: a program is killed before the first checkpoint and twice after the last one. In another run, all processes
are killed, and the run is resumed. The control omits the kills.
"""

import os
from pathlib import Path

from harness.processes import kill_all, list_process_tree, wait_until
from harness.runs import LocalRun, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

INPUTS = {"truncated.txt": "0\n", "renamed.txt": "steps\n"}
OPTIONS = ["--nodes", 3, "--checkpoint-interval", 0]
GATE_STEPS = [8, 50, 60]


def wait_for_step(run: LocalRun, step: int) -> bool:
    """Returns whether the run is still active."""
    wait_until(lambda: len(run.read_lines()) > step or run.launcher.poll() is not None, f"step {step}")
    return run.launcher.poll() is None


def kill_program(run: LocalRun, rank: int) -> None:
    """The status may still name a process of the previous epoch."""
    scenario = run.scenario
    wait_until(lambda: run.query_status().get("epoch", 0) > rank, f"epoch {rank + 1}")
    wait_until(lambda: scenario.find_program(run.run_directory, rank) in list_process_tree(run.launcher.pid), "a pid")
    scenario.signal_program(run.run_directory, rank)


def complete_run(scenario: Scenario, command: list[object], fault: str) -> LocalRun:
    run = LocalRun(scenario, INPUTS)
    gates = Path(scenario.create_directory(run.directory / "gates"))
    os.environ["REPRISE_DIRECT_PATHS"] = str(gates)
    run.start_launcher(OPTIONS if fault else ["--sequential"], command)
    for rank, step in enumerate(GATE_STEPS):
        should_inject = wait_for_step(run, step) and not scenario.is_control
        if should_inject and fault == "recovery":
            kill_program(run, rank)
        elif should_inject and fault == "resume" and step == 50:
            kill_all([run.launcher])
            run.start_launcher([*OPTIONS, "--resume"], command)
        (gates / str(step)).touch()
    return run


def check_files(scenario: Scenario) -> Verdict:
    scenario.copy_source("small_model.py")
    command: list[object] = [PYTHON, scenario.copy_source("model.py")]
    reference = complete_run(scenario, command, "")
    reference.wait_for_exit()
    expected_lines, expected_files = reference.read_lines()[-1:], reference.read_files()
    failures = []
    for fault in ("recovery", "resume"):
        run = complete_run(scenario, command, fault)
        status, lines, files = run.wait_for_exit(), run.read_lines()[-1:], run.read_files()
        wrong_names = [name for name in files | expected_files if files.get(name) != expected_files.get(name)]
        if (status, lines, wrong_names) != (0, expected_lines, []):
            failures.append(format_outcome(run, status, f"{lines} and the wrong files {wrong_names} in the {fault}"))
    return not failures, f"status 0, {expected_lines} and the sequential files", failures


run_scenario(check_files)
