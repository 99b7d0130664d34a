"""Bug: After SIGKILL to the `cat` that reads a FIFO of the program, the run prints a partial count (status 0).

Control: No fault.
"""

from harness.scenario import Scenario, run_scenario
from harness.script_faults import check_script
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    model = scenario.build_program("table_writer.cpp")
    return check_script(scenario, f"mkfifo rows; cat rows | wc -l & {model} rows; wait; rm rows", killed_name="cat")


run_scenario(check_scenario)
