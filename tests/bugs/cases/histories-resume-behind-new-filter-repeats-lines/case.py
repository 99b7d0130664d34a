"""Bug: A run with loop state that is resumed behind a buffering filter repeats the lines of one iteration.

Trigger: `./model` is stopped, and resumed as `./model | mawk '{ print }'`.

Control: The resume has no filter.
"""

from harness.scenario import Scenario, run_scenario
from harness.script_faults import check_resumed_lines
from harness.verdict import Verdict


def check_output(scenario: Scenario) -> Verdict:
    if scenario.is_control:
        return check_resumed_lines(scenario, "MODEL", "MODEL")
    return check_resumed_lines(scenario, "MODEL", "MODEL | mawk '{ print }'", "those that the loop state skips")


run_scenario(check_output)
