"""Bug: With `local`, a task reads the version that another branch has written at the same position (status 0).

Trigger: separate disks, no fault. Two branches write different content to `a` on one machine. The first branch is then
extended, and a task reads `a` there. In the control, both write equal content, so the read must succeed.
"""

from harness.processes import require
from harness.runs import Cluster, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    start = [scenario.build_program("file_operations.cpp"), 0, "checkpoint c1"]
    first = [*start, "tile-out a 2", "checkpoint c2"]
    # The index of an operation determines the content of its output.
    second = [*start, *([] if scenario.is_control else ["nothing"]), "tile-out a 2", "checkpoint c3"]
    extended = [*first, "tile-read a 2"]
    expected_lines, _ = scenario.run_reference(extended, is_sequential=True)
    run = Cluster(scenario, 3)
    options = ["--checkpoint-interval", 1000, "--output-location", "local", "--placement", "static"]
    require(run.run_to_end(options, first) == 0, "the first branch failed")
    require(run.run_to_end([*options, "--resume-from", "c1"], second) == 0, "the second branch failed")
    status = run.run_to_end([*options, "--resume-from", "c2"], extended)
    lines = run.read_lines()
    is_refused = not scenario.is_control and status == 1 and "output file a" in run.read_error()
    is_right = (status == 0 and lines == expected_lines) or is_refused
    return is_right, f"{expected_lines}, or an error that names the file", format_outcome(run, status, lines)


run_scenario(check_scenario)
