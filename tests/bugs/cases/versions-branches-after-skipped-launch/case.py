"""Bug: At the path of a skipped launch, a branch finds the file that another branch has written. The status is 0.

Trigger: The path has an original; or the launch follows the checkpoint; or the other branch starts earlier.

Control: The other branches write another path.
"""

from harness.comparison import run_program, run_reference_program
from harness.scenario import Scenario, run_scenario
from harness.trees import write_tree
from harness.verdict import Verdict

# The initial files, and the options and operations of successive invocations. PATH is `a` except in the control.
HISTORIES: list[tuple[dict[str, str], list[tuple[str, str]]]] = [
    (
        {"a": "the original\n"},
        [("", "skip a,checkpoint base,out PATH"), ("--resume-from base", "skip a,checkpoint base,read a")],
    ),
    ({}, [("", "checkpoint base,out PATH"), ("--resume-from base", "checkpoint base,skip a,size a")]),
    (
        {},
        [
            ("", "checkpoint base,skip a,checkpoint calm"),
            ("--resume-from base", "checkpoint base,skip a,out PATH,checkpoint storm"),
            ("--resume-from calm", "checkpoint base,skip a,checkpoint calm,size a"),
        ],
    ),
    (
        {},
        [
            ("", "skip a,checkpoint base,out PATH,checkpoint storm"),
            ("--resume-from base", "skip a,checkpoint base,size a"),
            ("--resume-from storm", "skip a,checkpoint base,out PATH,checkpoint storm,read a"),
        ],
    ),
]


def check_branches(scenario: Scenario) -> Verdict:
    program = scenario.build_program("file_operations.cpp")
    for files, invocations in HISTORIES:
        result = None
        for options, operations in invocations:
            command = [program, 0, *operations.replace("PATH", "b" if scenario.is_control else "a").split(",")]
            prepare = (lambda directory: write_tree(directory, files)) if result is None else None
            result = run_program(scenario, command, f"--nodes 2 {options}", prepare, previous=result)
            reference = run_reference_program(scenario, command, None, lambda directory: write_tree(directory, files))
            expected, actual = (0, reference.output), (result.status, result.output)
            if actual != expected:
                return False, expected, f"{actual} for {operations}: {result.error[-200:]}"
    return True, "the output of the sequential program", "that output"


run_scenario(check_branches)
