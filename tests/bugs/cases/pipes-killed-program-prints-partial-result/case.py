"""Bug: After SIGKILL to a program that feeds `wc -l` through popen, the partial count replaces the real one.

Control: No fault.
"""

from harness.scenario import Scenario, run_scenario
from harness.script_faults import check_script
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    model = scenario.build_program("table_writer.cpp")
    return check_script(scenario, f"{model} '|wc -l'", killed_name="table_writer")


run_scenario(check_scenario)
