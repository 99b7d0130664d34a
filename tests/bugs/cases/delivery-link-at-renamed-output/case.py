"""Bug: A recovery replaces a renamed output by a symbolic link to itself.

Trigger: one machine, default options. A task writes `latest.txt`; `main` renames it to `day-1.txt` and creates the
link `latest.txt` -> `day-1.txt`. After a checkpoint, the program of rank 0 is killed. The control kills nothing.
"""

from harness.runs import LocalRun, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.trees import describe_difference
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    program = scenario.build_program("file_operations.cpp")
    operations = [
        "out latest.txt",
        "mv latest.txt day-1.txt",
        "symlink day-1.txt latest.txt",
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
