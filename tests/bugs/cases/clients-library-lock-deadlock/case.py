"""Bug: `main` opens an earlier output while it holds `lock_library`, and the run hangs for ever.

Trigger: a task writes `snapshot_N.nc` under `lock_library("netcdf")`; `main` locks, calls `nc_open` on it and
unlocks. 2 workers.
"""


from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_history(scenario: Scenario) -> Verdict:
    command = [
        scenario.build_program("verify_snapshot.c", "-O2", "-g", "-lnetcdf"),
        "stat" if scenario.is_control else "open",
    ]
    expected = scenario.run_sequential(command, scenario.create_directory("sequential"))
    actual = scenario.complete_run("--nodes 2 --workers 2", command, scenario.create_directory("parallel"), 25)
    return actual.result == expected.result, expected.describe_result(), actual.describe_result()


run_scenario(check_history)
