"""Bug: Under `local`, the modification times of collected outputs are not in program order. The status is 0.

Trigger: Two machines write the outputs in turn, and `reprise collect` restores them on one.

Control: The location is `coordinator`.
"""

from harness.processes import require
from harness.runs import Cluster
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

NAMES = [f"restart-{index}" for index in range(6)]


def check_times(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("file_operations.cpp"), 2000]
    for index, name in enumerate(NAMES):
        command += [f"tile-out {name} {index % 2 * 3}", f"pause {index}"]  # The pause exceeds a tick of the clock.
    run = Cluster(scenario, 2)
    location = "coordinator" if scenario.is_control else "local"
    status = run.run_to_end(["--placement", "static", "--output-location", location], command)
    require(status == 0 and (scenario.is_control or run.collect_outputs() == 0), f"the run failed: {run.read_error()}")
    names = sorted(NAMES, key=lambda name: (run.get_working_directory(0) / name).stat().st_mtime_ns)
    return names == NAMES, NAMES, names


run_scenario(check_times)
