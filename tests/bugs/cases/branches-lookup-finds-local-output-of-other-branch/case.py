"""Bug: Under `--output-location local`, a branch finds an output that only another branch has written (status 0).

Trigger: no fault, separate disks. Rank 0 writes it after the checkpoint, and the first run never looks for it. The
control omits that output.
"""

from harness.processes import require
from harness.runs import Cluster, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

EXPECTED_LINES = ["size out/b -1", "count out 1"]


def check_branch(scenario: Scenario) -> Verdict:
    spin_up = [scenario.build_program("file_operations.cpp"), 0, "tile-out out/a 3", "checkpoint spin-up"]
    options = ["--output-location", "local", "--placement", "static"]
    run = Cluster(scenario, 3)
    status = run.run_to_end(options, [*spin_up, *([] if scenario.is_control else ["tile-out out/b 0"])])
    require(status == 0, f"the first run failed: {run.read_error()}")
    status = run.run_to_end([*options, "--resume-from", "spin-up"], [*spin_up, "size out/b", "count out"])
    lines = run.read_lines()
    return (status, lines) == (0, EXPECTED_LINES), EXPECTED_LINES, format_outcome(run, status, lines)


run_scenario(check_branch)
