"""Bug: A run with loop state that is resumed behind a filter loses as many lines as its jump has skipped.

Trigger: `./model` is stopped, and resumed as `./model | grep step`.

Control: The resume has no filter.
"""

from harness.scenario import Scenario, run_scenario
from harness.script_faults import check_resumed_lines
from harness.verdict import Verdict


def check_output(scenario: Scenario) -> Verdict:
    resumed_script = "MODEL" if scenario.is_control else "MODEL | grep step"
    return check_resumed_lines(scenario, "MODEL", resumed_script)


run_scenario(check_output)
