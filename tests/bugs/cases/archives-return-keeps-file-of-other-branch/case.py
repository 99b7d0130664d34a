"""Bug: After a return to a named checkpoint, its output has the content of another branch (status 0).

Trigger: separate disks, the default location, no fault. In a second branch, `main` writes a file at that path.
In the control, `main` does not.
"""

from harness.processes import require
from harness.runs import Cluster, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.trees import describe_difference
from harness.verdict import Verdict, select_outcome


def check_scenario(scenario: Scenario) -> Verdict:
    program = [scenario.build_program("file_operations.cpp"), 0]
    start = [*program, "mkdir d", "checkpoint c1"]
    first = [*start, "tile-out b 3", "checkpoint c2"]
    second = [*start, "step" if scenario.is_control else "write b", "checkpoint c3"]
    extended = [*first, "step"]
    _, expected_files = scenario.run_reference(extended, is_sequential=True)
    run = Cluster(scenario, 4)
    options = ["--checkpoint-interval", 1000]
    require(run.run_to_end(options, first) == 0, "the first branch failed")
    require(run.run_to_end([*options, "--resume-from", "c1"], second) == 0, "the second branch failed")
    status = run.run_to_end([*options, "--resume-from", "c2"], extended)
    files = run.read_files(0)
    actual = format_outcome(run, status, describe_difference(expected_files, files))
    return select_outcome(status == 0 and files == expected_files, status != 0), "the files of --sequential", actual


run_scenario(check_scenario)
