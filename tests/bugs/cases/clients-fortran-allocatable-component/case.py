"""Bug: Passing `cells%level` of an allocatable array shifts the program's array, so later fields get other components.

Trigger: `reprise_write_field(level, whole, cells%level)` and then `cells%salinity`, with `type(cell), allocatable
:: cells(:)`. gfortran 12.2.
"""


from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_result(scenario: Scenario) -> Verdict:
    command = [
        scenario.build_program("cell_components.f90", "-O2", "-g"),
        "section" if scenario.is_control else "whole",
    ]
    actual = scenario.complete_run("--nodes 2 --workers 1", command, scenario.create_directory("work"))
    expected = "level 11.0 12.0 salinity 31.0 32.0 depth of cell 1: 1.0"
    return actual.result == (0, expected + "\n"), f"status 0, {expected!r}", actual.describe_result()


run_scenario(check_result)
