"""Bug: After SIGKILL to `grep` in `./model | grep | wc -l`, the partial count is printed instead of the real one.

Control: No fault.
"""

from harness.scenario import Scenario, run_scenario
from harness.script_faults import check_script
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    model = scenario.build_program("table_writer.cpp")
    return check_script(scenario, f"{model} /dev/stdout | grep . | wc -l", killed_name="grep")


run_scenario(check_scenario)
