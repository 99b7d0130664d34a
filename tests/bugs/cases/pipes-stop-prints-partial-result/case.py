"""Bug: At a stop, the reader of a FIFO sees its end, and its partial count replaces the real one.

Control: No fault.
"""

from harness.scenario import Scenario, run_scenario
from harness.script_faults import check_script
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    model = scenario.build_program("table_writer.cpp")
    return check_script(scenario, f"mkfifo rows; wc -l <rows & {model} rows; wait; rm rows", is_stopped=True)


run_scenario(check_scenario)
