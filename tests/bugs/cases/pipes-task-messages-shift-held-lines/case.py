"""Bug: Behind `2>&1 | perl`, a resume loses or repeats lines if its fast-forward does not repeat all messages.

Trigger: Tasks print warnings to standard error before the stop, and the lines are shorter in the resume.

Control: Standard error bypasses the filter.
"""

from harness.scenario import Scenario, run_scenario
from harness.script_faults import check_resumed_lines
from harness.verdict import Verdict


def check_output(scenario: Scenario) -> Verdict:
    redirection = "" if scenario.is_control else "2>&1"
    script = f"{scenario.build_program('model.cpp')} {redirection} | perl -pe 's/$/q( ) x 2000/e'"
    return check_resumed_lines(scenario, script, script.replace("2000", "1"))


run_scenario(check_output)
