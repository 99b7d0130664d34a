"""Bug: A recovery replaces a renamed directory of outputs by a symbolic link.

Trigger: one machine, default options. Tasks write `current/a` and `current/b`; `main` renames `current` to `run1`,
and links `current` to a new directory `run2`. After a checkpoint, the program of rank 0 is killed. The control kills
nothing.
"""

from harness.runs import LocalRun, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.trees import describe_difference
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    program = scenario.build_program("file_operations.cpp")
    operations = [
        "out current/a",
        "out current/b",
        "mv current run1",
        "mkdir run2",
        "symlink run2 current",
        "out current/a",
        "checkpoint first",
        "pause 1",
    ]
    _, expected_files = scenario.run_reference([program, 0, *operations], is_sequential=True)
    command = [program, 100000, *operations]
    run = LocalRun(scenario)
    run.start_launcher(["--nodes", 3, "--checkpoint-interval", 1000], command)
    run.wait_for_line("pause 1")
    if not scenario.is_control:
        run.kill_program(0)
    status = run.wait_for_exit()
    files = run.read_files()
    got = format_outcome(run, status, describe_difference(expected_files, files))
    return status == 0 and files == expected_files, "status 0 and the files of --sequential", got


run_scenario(check_scenario)
