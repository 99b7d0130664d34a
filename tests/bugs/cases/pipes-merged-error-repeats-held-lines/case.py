"""Bug: Behind `2>&1 | perl`, a resume repeats or loses lines if the buffer of `perl` now ends at other ones.

Trigger: The lines are shorter in the resume, as those with timings can be.

Control: Standard error bypasses the filter.
"""

from harness.scenario import Scenario, run_scenario
from harness.script_faults import check_resumed_lines
from harness.verdict import Verdict


def check_output(scenario: Scenario) -> Verdict:
    model = "MODEL" if scenario.is_control else "MODEL 2>&1"
    first_script, resumed_script = (f"{model} | perl -pe 's/$/q( ) x {width}/e'" for width in (300, 1))
    return check_resumed_lines(scenario, first_script, resumed_script)


run_scenario(check_output)
