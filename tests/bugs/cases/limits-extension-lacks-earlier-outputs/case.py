"""Bug: An extension in a directory with a new name lacks the earlier outputs. The status is 0.

Trigger: A script runs the model in a dated directory and lists the outputs. A resume adds one output, and must stop.

Control: The directory has a fixed name.
"""

from harness.comparison import run_program, run_reference_program
from harness.refusals import check_directory_refusal
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_extension(scenario: Scenario) -> Verdict:
    name = "job" if scenario.is_control else "job-$(date +%s%N)"
    script = f'directory={name}; mkdir -p $directory && cd $directory && "$@" && echo out/*'
    model = [scenario.build_program("file_operations.cpp"), 0, "out out/a", "checkpoint spin-up"]
    command = ["bash", "-c", script, "bash", *model]
    first = run_reference_program(scenario, command, "--nodes 1")
    result = run_program(scenario, [*command, "out out/b"], "--nodes 1 --resume", previous=first)
    if not scenario.is_control:
        return check_directory_refusal(result, first)
    expected, actual = (0, ["out/a out/b"]), (result.status, result.output.splitlines()[-1:])
    return actual == expected, expected, (*actual, result.error[-200:])


run_scenario(check_extension)
