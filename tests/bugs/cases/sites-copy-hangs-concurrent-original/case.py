"""Bug: A run hangs for ever, without a message, once a copy of its run directory is resumed beside it.

Trigger: no fault. The run directories are on another file system than the working directory, as with /scratch and
/home. The original and its copy continue as two ensemble members, each with a log of its own. The control has the run
directories on the file system of the working directory. Otherwise the copy must be refused.
"""

from harness.processes import Process, require, run_checked, wait_until
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict


def run_steps(scenario: Scenario) -> Verdict:
    program = [PYTHON, scenario.copy_source("member.py")]
    scratch_directory = scenario.create_directory("scratch")
    if not scenario.is_control:
        run_checked("mount", "-t", "tmpfs", "tmpfs", scratch_directory)
    scenario.enter_directory("case")

    def start_member(name: str, step_count: int, member: int, *options: str) -> Process:
        arguments = ["--quiet", "--workers", 1, "--run-directory", scratch_directory / name, *options]
        return scenario.start_reprise("run", *arguments, "--", *program, step_count, member)

    spin_up = start_member("original", 3, 0).wait_for_exit()
    require(spin_up.status == 0, f"the spin-up failed: {spin_up.describe_result()}")
    run_checked("cp", "-a", scratch_directory / "original", scratch_directory / "copy")
    original = start_member("original", 70, 1, "--resume-from", "spin-up")
    wait_until(lambda: "step 4 " in original.output, "step 4 of the original")
    copy = start_member("copy", 10, 2, "--resume-from", "spin-up").wait_for_exit()
    is_refused = copy.result == (1, "") and f"cannot resume a copy of {scratch_directory}/original" in copy.error
    require(copy.status == 0 if scenario.is_control else is_refused, f"the copy gave {copy.describe_result()}")
    original.wait_for_exit(40)
    logs = [read_text(f"member-{member}.log").splitlines() for member in (1, 2)]
    printed_rows = [process.output.replace("step ", "").splitlines() for process in (original, copy)]
    is_exact = original.status == 0 and logs == printed_rows
    actual = f"{[len(log) for log in logs]} rows, {original.describe_result()}"
    return is_exact, "status 0, and the printed rows", actual


run_scenario(run_steps)
