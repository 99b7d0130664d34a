"""Bug: With `local`, a task reads the file of a previous job instead of an output that another machine has.

Trigger: separate disks, `--output-location local`, no fault. Every machine has an old file `a`. A task writes `a`, and
a task on another machine reads it. In the control, both run on one machine, where the read must succeed.
"""

from harness.runs import Cluster, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    program = scenario.build_program("file_operations.cpp")
    operations = ["tile-out a 2", "tile-read a 2", "tile-read a 0", "tile-out a 3"]
    operations.append("tile-read a 3" if scenario.is_control else "tile-read a 2")
    old_files = {"a": "the long first line of the previous job\n"}
    expected_lines, _ = scenario.run_reference([program, 0, *operations], old_files, is_sequential=True)
    run = Cluster(scenario, 4, old_files)
    status = run.run_to_end(["--output-location", "local"], [program, 0, *operations])
    lines = run.read_lines()
    is_refused = not scenario.is_control and status == 1 and "output file a, which needs" in run.read_error()
    is_right = (status == 0 and lines == expected_lines) or is_refused
    return is_right, f"{expected_lines}, or the documented error", format_outcome(run, status, lines)


run_scenario(check_scenario)
