"""Bug: In a recovery, a task reads the failed epoch's later version of an output that is on another file system.

Trigger: `scratch` is another file system than the working directory. A task writes scratch/state.txt, whose mode `main`
sets. After a checkpoint, a task reads the file and a later one overwrites it. Rank 0 is killed once. In the control,
`scratch` is an ordinary directory.
"""

from harness.processes import run_checked
from harness.runs import LocalRun, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_value(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("coupling.py")]
    expected_lines, _ = scenario.run_reference(command, is_sequential=True)
    run = LocalRun(scenario)
    scratch_directory = scenario.create_directory(scenario.create_unique_path("scratch"))
    if not scenario.is_control:
        run_checked("mount", "-t", "tmpfs", "tmpfs", scratch_directory)
    (run.working_directory / "scratch").symlink_to(scratch_directory)
    run.start_launcher(["--nodes", "2", "--checkpoint-interval", "0"], command)
    run.wait_for_line("pause")
    run.kill_program(0)
    status = run.wait_for_exit()
    lines = run.read_lines()
    return (status, lines) == (0, expected_lines), expected_lines[-1], format_outcome(run, status, lines[-1])


run_scenario(check_value)
