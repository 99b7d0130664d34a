"""Bug: A backup that has copied a directory before its first output resumes without that output. The status is 0.

Trigger: The backup has `late/` from before the run, with its time, and everything else from after it.

Control: The user has removed the output.
"""

from harness.comparison import run_program, run_reference_program
from harness.processes import run_checked
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_location(scenario: Scenario, program: str, location: str) -> Verdict:
    options = f"--nodes 2 --output-location {location}"
    command = [program, 0, "out early/a", "out late/a", "checkpoint saved"]
    first = run_reference_program(scenario, command, options, lambda directory: (directory / "late").mkdir())
    (first.directory / "late/a").unlink()
    if not scenario.is_control:
        run_checked("touch", "--date", "1 hour ago", first.directory / "late")
    result = run_program(scenario, command, f"{options} --resume-from saved", previous=first)
    actual = (result.status, "the checkpoint includes the output late/a" in result.error)
    expected = (0, False) if scenario.is_control else (1, True)
    return actual == expected, expected, (location, actual, result.error[-200:])


def check_backup(scenario: Scenario) -> Verdict:
    program = scenario.build_program("file_operations.cpp")
    verdict = check_location(scenario, program, "shared")
    return check_location(scenario, program, "coordinator") if verdict[0] else verdict


run_scenario(check_backup)
