"""Bug: A resume accepts another value in the decorator of a Python task, and keeps the result of the old one.

Control: only the resumes that must succeed, with defaults that vary or follow the checkpoint.
"""

from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_resumes(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("program.py")]
    directory = scenario.create_directory("work")
    runs = [("", "2 1", 0), ("--resume-from spin-up", "3 1", 1), ("--resume-from spin-up", "2 5", 0),
            ("--resume-from spin-up --accept-changed-program", "3 1", 0)]
    if scenario.is_control:
        del runs[1]
    for options, values, expected_status in runs:
        process = scenario.complete_run(f"--nodes 2 --workers 1 {options}", [*command, *values.split()], directory)
        if process.status != expected_status or (expected_status != 0 and "the task get_one" not in process.error):
            return False, f"status {expected_status} for {options} with {values}", process.describe_result()
    return True, "one refusal at most", "that"


run_scenario(check_resumes)
