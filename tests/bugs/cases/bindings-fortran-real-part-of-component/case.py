"""Bug: With gfortran 12, a call gets the whole complex array for `state%z%re`.

Each call must use the real parts, or stop and name the remedy. The control applies the remedies.
"""

import re

from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

REAL_PARTS = "1 2 3\n"
COMPLEX_VALUES = "1 10 2 20 3 30\n"
OUTPUTS_BY_CALL = {
    "launch": REAL_PARTS, "default-result": REAL_PARTS, "cached": REAL_PARTS, "write-field": REAL_PARTS,
    "set-result": REAL_PARTS, "read-field": "4 10 5 20 6 30\n", "wait": "4 10 5 20 6 30\n",
    "get-argument": "4 10 5 20 6 30\n", "launch-complex": COMPLEX_VALUES,
}
REFUSABLE_CALLS = {"launch", "default-result", "cached"}


def check_calls(scenario: Scenario) -> Verdict:
    real_parts = "[state%z%re]" if scenario.is_control else "state%z%re"
    program = scenario.build_program("model.f90", "-g", "-cpp", f"-DREAL_PARTS={real_parts}")
    for call, expected in OUTPUTS_BY_CALL.items():
        actual = scenario.complete_run("--nodes 1 --workers 1", [program, call], scenario.create_directory(call))
        may_stop = call in REFUSABLE_CALLS and not scenario.is_control
        has_stopped = actual.result == (1, "") and re.search(r"pass (a copy, such as )?\[", actual.error)
        if actual.result != (0, expected) and not (may_stop and has_stopped):
            return False, f"{expected!r} from {call}", actual.describe_result()
    directory = scenario.create_directory("loop-state")
    for options, step_count in (("", 10), ("--resume", 20)):
        command = [program, "loop-state", step_count]
        actual = scenario.complete_run(f"--nodes 1 --workers 1 {options}", command, directory)
        expected = f"{1 + step_count} 10 {2 + step_count} 20 {3 + step_count} 30 {step_count} {step_count}\n"
        if actual.result != (0, expected):
            return False, f"{expected!r} from loop state", actual.describe_result()
    return True, "the real parts or a stop", "the same"


run_scenario(check_calls)
