"""Bug: A resume from one branch's checkpoint prints the unterminated line of another branch, or repeats lines.

Trigger: no fault. Two branches request checkpoints at one stream position, and the second prints fewer lines. The
first is then extended, once directly and once behind `| cat`. The control omits the second branch.
"""

from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

EXPECTED_LINES = ["calm: 16", "step 5, line 0", "step 5, line 1", "calm: 25"]


def extend_first_branch(scenario: Scenario, command: list[str]) -> list[str]:
    directory = scenario.create_directory(scenario.create_unique_path("case"))
    commands = [("", "calm 2 4"), ("--resume-from spin-up", "storm 0 4"), ("--resume-from calm", "calm 2 5")]
    for options, arguments in commands[:: 2 if scenario.is_control else 1]:
        process = scenario.complete_run(f"--nodes 2 --workers 1 {options}", [*command, *arguments.split()], directory)
        require(process.status == 0, f"the run with '{options}' failed: {process.describe_result()}")
    return process.output.splitlines()


def check_lines(scenario: Scenario) -> Verdict:
    program = scenario.build_program("model.cpp")
    commands = [[program], ["bash", "-c", '"$0" "$@" | cat', program]]
    outputs = [extend_first_branch(scenario, command) for command in commands]
    return outputs == [EXPECTED_LINES] * 2, f"{EXPECTED_LINES} twice", outputs


run_scenario(check_lines)
