"""Bug: A resume repeats the lines of a log if the script starts `tail -f` over 30 s after the fast-forward.

Control: `tail` starts after 2 s.
"""

from harness.scenario import Scenario, run_scenario
from harness.script_faults import check_resumed_lines
from harness.verdict import Verdict


def check_output(scenario: Scenario) -> Verdict:
    script = ": > log; MODEL >> log & sleep {}; tail -n +1 -s 0.1 --pid $! -f log; wait"
    if scenario.is_control:
        return check_resumed_lines(scenario, script.format(0), script.format(2))
    return check_resumed_lines(scenario, script.format(0), script.format(1000), "has not done so within 30 s")


run_scenario(check_output)
