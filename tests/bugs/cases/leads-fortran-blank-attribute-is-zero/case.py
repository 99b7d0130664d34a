"""Bug: A Fortran attribute with a blank text is stored as the number 0.

A number that the program gives must stay, with or without a blank text. Control: the text is not blank.
"""

import zarr

from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_attributes(scenario: Scenario) -> Verdict:
    directory = scenario.create_directory("work")
    comment = "calm" if scenario.is_control else ""
    run = scenario.complete_run("--nodes 1", [scenario.build_program("model.f90"), comment], directory)
    require(run.status == 0, f"the run failed: {run.describe_result()}")
    expected = {"comment": comment, "offset": 0, "rate": 2}
    actual = dict(zarr.open_group(str(directory / "history.zarr"), mode="r").attrs)
    return actual == expected, expected, actual


run_scenario(check_attributes)
