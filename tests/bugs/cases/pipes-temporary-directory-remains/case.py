"""Bug: After a recovery, the directory of the failed script's `mktemp -d` remains.

Control: No fault.
"""

from harness.scenario import Scenario, run_scenario
from harness.script_faults import check_script
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    model = scenario.build_program("table_writer.cpp")
    return check_script(
        scenario,
        f"directory=$(mktemp -d -p .); {model} $directory/rows; cp $directory/rows .; rm -r $directory",
        killed_name="table_writer",
    )


run_scenario(check_scenario)
