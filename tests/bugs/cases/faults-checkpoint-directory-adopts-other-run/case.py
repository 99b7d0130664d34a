"""Bug: Promises: B3, F2, U18 (a `--checkpoint-directory` alone suffices to resume its run), U2 (a refusal leaves the
checkpoints).

Trigger: no fault. One scratch run directory serves two cases, each with its own `--checkpoint-directory`: case A is
stopped with SIGTERM, case B runs

The control resumes with a new run directory.
"""

import signal
import subprocess

from harness.processes import poll_until, require
from harness.scenario import Scenario, read_status, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict


def check_resume(scenario: Scenario) -> Verdict:
    model = scenario.build_program("stepping_model.cpp", output="model")
    command = [model, "2000", "0"]
    reference = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)

    def start_run(name, run_directory, checkpoint_directory, options, arguments):
        return scenario.start_reprise(
            "run",
            "--nodes",
            3,
            "--run-directory",
            run_directory,
            "--checkpoint-directory",
            checkpoint_directory,
            *options,
            "--",
            *arguments,
            name=name,
        )

    launcher = start_run("a", "scratch", "case-a", [], command)
    require(
        poll_until(lambda: read_status("scratch")["last_acknowledged_position"] > 0, 30), "case A has no checkpoint"
    )
    launcher.send_signal(signal.SIGTERM)
    require(launcher.poll(30) == 143, "case A did not stop")
    position = read_status("scratch")["last_acknowledged_position"]
    require(start_run("b", "scratch", "case-b", ["--overwrite"], [model, 1500, 0]).poll(40) == 0, "case B failed")

    run_directory = "other-scratch" if scenario.is_control else "scratch"
    launcher = start_run("resume", run_directory, "case-a", ["--resume"], command)
    exit_status = launcher.poll(25)
    is_correct = exit_status == 0 and read_text("resume.stdout") == reference.communicate()[0]
    actual = f"status {exit_status}; {read_text('resume.stderr').splitlines()[:1]}"
    if not is_correct:
        launcher.send_signal(signal.SIGINT)
        launcher.poll(10)
        # A refusal is acceptable if case A can still be resumed.
        retry_status = start_run("retry", "new-scratch", "case-a", ["--resume"], command).poll(25)
        is_correct = exit_status in (1, 2) and retry_status == 0
        actual += (
            f"; then with a new run directory: status {retry_status}, {read_status('new-scratch')['message'][:110]}"
        )
    return is_correct, f"case A to continue from task {position} and finish with status 0", actual


run_scenario(check_resume)
