"""Bug: A resume loses lines of a log if the script starts `tail -f` late. With `tail -n +1 -f`, it repeats all.

Trigger: `./model >> log & sleep N; tail -f log`, where the fast-forward ends before the sleep.

Control: `tail` starts at once.
"""

from harness.scenario import Scenario, run_scenario
from harness.script_faults import check_resumed_lines
from harness.verdict import Verdict


def check_output(scenario: Scenario) -> Verdict:
    script = ": > log; MODEL >> log & sleep {}; tail {} -s 0.1 --pid $! -f log; wait"
    first_script = script.format(0, "-n +1")
    for option in "-n 10", "-n +1":
        resumed_script = first_script if scenario.is_control else script.format(2, option)
        verdict = check_resumed_lines(scenario, first_script, resumed_script)
        if not verdict[0]:
            break
    return verdict


run_scenario(check_output)
