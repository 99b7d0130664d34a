"""Bug: Under `reprise node`, a run hangs once a copy of its run directory is resumed beside it.

Trigger: The run directories are on another file system than their common working directory, so they share its journal.
The copy must be refused.

Control: They are on the file system of the working directory.
"""

from harness.processes import Process, poll_until, require, run_checked, wait_until
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_original(scenario: Scenario) -> Verdict:
    program = [PYTHON, scenario.copy_source("rotating_member.py")]
    scratch_directory = scenario.create_directory("scratch")
    if not scenario.is_control:
        run_checked("mount", "-t", "tmpfs", "tmpfs", scratch_directory)
    scenario.enter_directory("case")

    def start_member(name: str, step_count: int, member: int, *options: str) -> Process:
        arguments = scenario.get_node_arguments(["127.0.1.1" if name == "original" else "127.0.1.2"], 0)
        arguments += ["--workers", 1, "--run-directory", scratch_directory / name, *options]
        return scenario.start_reprise("node", *arguments, "--", *program, step_count, member)

    require(start_member("original", 3, 0).wait_for_exit(90).status == 0, "the spin-up failed")
    run_checked("cp", "-a", scratch_directory / "original", scratch_directory / "copy")
    original = start_member("original", 100000, 1, "--resume-from", "spin-up")
    wait_until(lambda: "step 4 " in original.output, "step 4 of the original", 90)
    copy = start_member("copy", 10, 2, "--resume-from", "spin-up")
    status = copy.poll(60)
    line_count = len(original.output.splitlines())
    has_progressed = poll_until(lambda: len(original.output.splitlines()) > line_count + 20, 15)
    is_refused = status == 1 and "cannot resume a copy of" in copy.error
    is_copy_right = status == 0 if scenario.is_control else is_refused
    expected = "a refusal of the copy, and further steps of the original"
    return is_copy_right and has_progressed, expected, f"status {status}, and progress: {has_progressed}"


run_scenario(check_original)
