"""Bug: All nodes share the FIFO that their script creates, so its reader gets a mixture of their rows, with status 0.

Control: --sequential.
"""

from harness.comparison import compare_results, run_program, run_reference_program
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    model = scenario.build_program("table_writer.cpp")
    command = ["bash", "-c", f"mkfifo rows; sort -n <rows >sorted & {model} rows; wait; rm -f rows"]
    expected = run_reference_program(scenario, command)
    options = "--sequential" if scenario.is_control else "--nodes 3"
    return compare_results(expected, run_program(scenario, command, options))


run_scenario(check_scenario)
