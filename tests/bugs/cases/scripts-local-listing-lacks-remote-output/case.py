"""Bug: Under `local`, a script sees an earlier version of one output, and does not see another. The status is 0.

Trigger: separate disks, no fault. Another machine than rank 0's has written the last versions.

Control: Rank 0 writes all versions.
"""

from harness.runs import Cluster, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_script_view(scenario: Scenario) -> Verdict:
    tile = 0 if scenario.is_control else 3
    program = scenario.build_program("file_operations.cpp")
    command = ["bash", "-c", '"$@" && stat -c %s out/a && ls out', "bash", program]
    command += ["0", "tile-out out/a 0", f"tile-out out/a {tile}", f"tile-out out/b {tile}"]
    expected_lines, _ = scenario.run_reference(command, is_sequential=True)
    run = Cluster(scenario, 3)
    status = run.run_to_end(["--output-location", "local", "--placement", "static"], command, 120)
    lines = run.read_lines()
    return status == 0 and lines == expected_lines, expected_lines, format_outcome(run, status, lines)


run_scenario(check_script_view)
