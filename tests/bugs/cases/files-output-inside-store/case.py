"""Bug: A store that is saved inside the previous one, as a Zarr subgroup, ends the run.

Trigger: `save_fields("day_1.zarr", ...)` and then `save_fields("day_1.zarr/tracers", ...)`, on 3 nodes. The control
saves the second store beside the first.
"""


from harness.runs import LocalRun, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.trees import describe_difference
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("program.cpp"), "-tracers.zarr" if scenario.is_control else "/tracers"]
    _, expected_files = scenario.run_reference([*command, "wait"])
    run = LocalRun(scenario)
    status = run.run_to_end(["--nodes", "3"], [*command, "none"])
    files = run.read_files()
    got = format_outcome(run, status, describe_difference(expected_files, files))
    return status == 0 and files == expected_files, f"status 0 and {len(expected_files)} files", got


run_scenario(check_scenario)
