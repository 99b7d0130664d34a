"""Bug: On a shared file system, a checkpoint precedes the data that a library has buffered for an open output.

Trigger: A task leaves a C stream or a static `std::ofstream` open, which must stop the run in every mode.

Control: The task closes it.
"""

from harness.open_output import check_open_output
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

MODES = ["--nodes 2", "--nodes 2 --output-location coordinator", "--nodes 2 --output-location local", "--sequential"]


def check_scenario(scenario: Scenario) -> Verdict:
    program = scenario.build_program("open_output.cpp")
    verdict = check_open_output(scenario, [program, "stream"], "report.txt")
    return check_open_output(scenario, [program, "ofstream"], "report.txt", MODES) if verdict[0] else verdict


run_scenario(check_scenario)
