"""Bug: `fprintf` prints "Success" for `%m`, whatever errno is.

Trigger: `fprintf(stream, "cannot open: %m")` after a failed call.

Control: The program passes `strerror(errno)`.
"""

from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

EXPECTED_OUTPUT = "cannot open tide.txt: No such file or directory\n"


def check_message(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("model.cpp"), "control" if scenario.is_control else "trigger"]
    actual = scenario.complete_run("--nodes 2 --workers 1", command, scenario.create_directory("work"))
    return actual.result == (0, EXPECTED_OUTPUT), f"status 0, {EXPECTED_OUTPUT!r}", actual.describe_result()


run_scenario(check_message)
