"""Bug: An extension stops if the script runs the model in a directory whose name has the time.

Trigger: The first invocation has written an output there. In the control, the directory has a fixed name.
"""

from harness.comparison import run_program, run_reference_program
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict, select_outcome


def check_extension(scenario: Scenario) -> Verdict:
    name = "job" if scenario.is_control else "job-$(date +%s%N)"
    script = f'directory={name}; mkdir -p $directory && cd $directory && "$@" && echo out/*'
    model = [scenario.build_program("file_operations.cpp"), 0, "out out/a", "checkpoint spin-up"]
    command = ["bash", "-c", script, "bash", *model]
    first = run_reference_program(scenario, command, "--nodes 1")
    result = run_program(scenario, [*command, "out out/b"], "--nodes 1 --resume", previous=first)
    expected, actual = (0, ["out/a out/b"]), (result.status, result.output.splitlines()[-1:])
    return select_outcome(actual == expected, result.status == 1), expected, (*actual, result.error[-200:])


run_scenario(check_extension)
