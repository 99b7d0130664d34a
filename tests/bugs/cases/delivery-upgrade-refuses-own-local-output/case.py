"""Bug: After an upgrade from 0.4.0, a task's read of an output of its own machine stops the run.

Trigger: separate disks, `--output-location local`, no fault. disks.tar.xz has the disks of a run of FIRST_OPERATIONS
under version 0.4.0, without `diagnostics`, `etcd`, `tls` and `pinned-code`. The run is extended twice, and a task reads
its output each time. In the control, this version has started the run.
"""

from harness.processes import require, run_checked
from harness.runs import Cluster, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict, select_outcome

FIRST_OPERATIONS = ["tile-out a 3", "checkpoint first"]


def check_scenario(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("file_operations.cpp"), 0, *FIRST_OPERATIONS]
    run = Cluster(scenario, 3)
    options = ["--checkpoint-interval", 1000, "--output-location", "local", "--placement", "static"]
    if scenario.is_control:
        require(run.run_to_end(options, command) == 0, "the first run failed")
    else:
        run_checked("tar", "xf", scenario.find_source("disks.tar.xz"), "-C", run.directory)
    status: int | None = 0
    for name in ("second", "third"):
        command += ["tile-read a 3", f"checkpoint {name}"]
        status = status or run.run_to_end([*options, "--resume", "--accept-changed-program"], command)
    expected_lines, _ = scenario.run_reference(command, is_sequential=True)
    lines = run.read_lines()
    outcome = select_outcome(status == 0 and lines == expected_lines, status != 0)
    return outcome, expected_lines, format_outcome(run, status, lines)


run_scenario(check_scenario)
