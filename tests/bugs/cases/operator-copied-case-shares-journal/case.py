"""Bug: A resumed copy of a case directory changes the result of the original (wrong answer, status 0).

Trigger: Ctrl-C (or a kill, or a power loss) ends a run. `cp -a case trial`; edit an input in `trial` that the run
has not read yet; `--resume` there; Ctrl-C after the program has read and rewritten that file. Then `--resume` the
untouched original.
"""

import shutil
import signal
import subprocess

from harness.processes import require, wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def run_steps(scenario: Scenario) -> Verdict:
    scenario.enter_directory("case")
    program = scenario.build_program("calibrate.cpp")
    case, trial, reference = (scenario.directory / name for name in ("case", "trial", "reference"))
    (case / "friction.txt").write_text("100\n")
    shutil.copytree(case, reference)
    sequential = scenario.start_process([program], cwd=reference).wait_for_exit()
    require(sequential.status == 0, f"the reference run failed: {sequential.describe_result()}")

    options = ["run", "--nodes", 3, "--run-directory", "run"]
    first = scenario.start_reprise(*options, "--", program)
    scenario.wait_for_named_checkpoint("run", "spin-up")
    first.send_signal(signal.SIGINT)
    require(first.wait_for_exit().status == 130, f"the first run was not interrupted: {first.describe_result()}")
    if not scenario.is_control:
        # An experiment in a copy of the whole case, with another value in a file that the run has not read yet.
        subprocess.check_call(["cp", "-a", case, trial])
        (trial / "friction.txt").write_text("777\n")
        experiment = scenario.start_reprise(*options, "--resume", "--", program, cwd=trial)
        wait_until(lambda: (trial / "friction.txt").read_text() == "778\n", "the copy to replace its friction.txt", 30)
        experiment.send_signal(signal.SIGINT)
        require(experiment.wait_for_exit().status == 130, f"the copy did not stop: {experiment.describe_result()}")
    require((case / "friction.txt").read_text() == "100\n", "the original's friction.txt has changed")
    resumed = scenario.run_reprise(*options, "--resume", "--", program, cwd=case)
    print(resumed.error)
    content = (case / "friction.txt").read_text()
    is_correct = resumed.status == 0 and resumed.output == sequential.output and content == "101\n"
    return (
        is_correct,
        f"status 0, {sequential.output!r} and 101 in friction.txt",
        f"status {resumed.status}, {resumed.output!r} and {content.strip()} in friction.txt",
    )


run_scenario(run_steps)
