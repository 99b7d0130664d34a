"""Bug: A Python task fails with "ValueError: invalid itemsize in generic type tuple" before its function is called.

Promises: L1; python.md passes text and NumPy values to a task.
Trigger: an argument is an empty element of a NumPy array of texts or of bytes.
Cause: its dtype has the size 0, which decode_dtype and decode_value in _values.py cannot rebuild. A jump of loop state
uses the same functions.

Control: no label is empty.
"""

from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_labels(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("model.py"), "control" if scenario.is_control else "trigger"]
    expected = ["7", "4" if scenario.is_control else "0"]
    run = scenario.complete_run("--nodes 2 --workers 1", command, scenario.create_directory("work"))
    return run.status == 0 and run.output.split() == expected, f"status 0 and {expected}", run.describe_result()


run_scenario(check_labels)
