"""Compares a bash script under one fault with the same script without a launcher."""

import signal
from pathlib import Path

from .comparison import compare_results, run_program, run_reference_program
from .processes import Process, get_arguments, list_process_tree, require, send_signal
from .runs import LocalRun
from .scenario import Scenario
from .verdict import Verdict

OPTIONS = "--nodes 3 --checkpoint-interval 0.5"


def check_script(
    scenario: Scenario,
    script: str,
    killed_name: str = "",
    is_stopped: bool = False,
    signal_number: int = signal.SIGKILL,
) -> Verdict:
    """After a checkpoint, kills rank 0's process `killed_name`, or stops and resumes the run."""
    command = ["bash", "-c", script]

    def inject_fault(launcher: Process, run_directory: str) -> None:
        scenario.wait_for_checkpoint(run_directory)
        if is_stopped:
            launcher.send_signal(signal.SIGTERM)
        elif killed_name:
            pids = list_process_tree(scenario.find_program(run_directory, 0))
            targets = [pid for pid in pids if [Path(word).name for word in get_arguments(pid)[:1]] == [killed_name]]
            require(targets, f"rank 0 has no process {killed_name}")
            send_signal(targets, signal_number)

    expected = run_reference_program(scenario, command)
    actual = run_program(scenario, command, OPTIONS, during=None if scenario.is_control else inject_fault)
    if is_stopped and not scenario.is_control:
        require(actual.status == 143, f"the stopped run ended with status {actual.status}")
        first_output = actual.output
        actual = run_program(scenario, command, f"{OPTIONS} --resume", previous=actual)
        actual.output = first_output + actual.output
    return compare_results(expected, actual)


def check_resumed_lines(scenario: Scenario, script: str, resumed_script: str, refusal: str = "") -> Verdict:
    """Stops `script` and resumes it as `resumed_script`. In both, MODEL stands for a program that prints its steps.

    With `refusal`, that resume must fail with this text and print nothing, and `script` then continues the run.
    """
    step_count = 200
    model = f"{scenario.build_program('row_writer.cpp')} {step_count}"
    options = ["--nodes", "2", "--checkpoint-interval", "0.5"]
    run = LocalRun(scenario)
    run.start_launcher(options, ["bash", "-c", script.replace("MODEL", model)])
    scenario.wait_for_checkpoint(run.run_directory, 60)
    run.launcher.send_signal(signal.SIGTERM)
    require(run.wait_for_exit() == 143, f"the stop failed: {run.read_error()}")
    stopped_lines = run.read_lines()
    status = run.run_to_end([*options, "--resume"], ["bash", "-c", resumed_script.replace("MODEL", model)], 60)
    if refusal:
        if status != 1 or refusal not in run.launcher.error or run.read_lines() != stopped_lines:
            return False, f"status 1, no line and '{refusal}'", f"status {status}: {run.read_error()}"
        status = run.run_to_end([*options, "--resume"], ["bash", "-c", script.replace("MODEL", model)])
    steps = [int(line.split()[1]) for line in run.read_lines() if line.startswith("step ")]
    return (
        status == 0 and steps == list(range(step_count)),
        f"status 0 and each of {step_count} lines",
        f"status {status}, {step_count - len(set(steps))} lost and {len(steps) - len(set(steps))} repeated lines",
    )
