"""Bug: A repeat of `mkfifo` finds the FIFO of the failed process, and one node removes that of the others.

Control: No fault.
"""

from harness.scenario import Scenario, run_scenario
from harness.script_faults import check_script
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    model = scenario.build_program("table_writer.cpp")
    return check_script(
        scenario,
        f"rm -f rows; mkfifo rows; gzip -n <rows >rows.gz & {model} rows; wait; rm rows",
        killed_name="table_writer",
    )


run_scenario(check_scenario)
