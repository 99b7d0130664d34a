"""Bug: A component of a polymorphic Fortran array is read with the stride of the declared type.

Trigger: `reprise_write_field(level, subset, cells%level)` with `class(cell) :: cells(:)`, whose dynamic type has
one more component.

Control: the component is copied to a local array first. An ordinary `real :: values(:)` dummy argument gets the
right values too.
"""


from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_result(scenario: Scenario) -> Verdict:
    command = [
        scenario.build_program("extended_cells.f90", "-O2", "-g"),
        "copy" if scenario.is_control else "component",
    ]
    actual = scenario.complete_run("--nodes 2 --workers 1", command, scenario.create_directory("work"))
    expected = "level 11.0 12.0 13.0 14.0"
    return actual.result == (0, expected + "\n"), f"status 0, {expected!r}", actual.describe_result()


run_scenario(check_result)
