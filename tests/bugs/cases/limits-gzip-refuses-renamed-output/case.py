"""Bug: After the run, `gzip` refuses a renamed output, which has a second hard link in the run directory.

Trigger: The script renames an output to result.txt.

Control: The task writes result.txt directly.
"""

from harness.comparison import run_reference_program
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_compression(scenario: Scenario) -> Verdict:
    script = '"$0" 0 "out result.txt"' if scenario.is_control else '"$0" 0 "out latest.txt" && mv latest.txt result.txt'
    command = ["bash", "-c", script, scenario.build_program("file_operations.cpp")]
    directory = run_reference_program(scenario, command, "--nodes 2").directory
    gzip = scenario.start_process(["gzip", "result.txt"], directory).wait_for_exit()
    return gzip.status == 0, "status 0 of gzip", gzip.describe_result()


run_scenario(check_compression)
