"""Bug: If a program calls exit(3) before the end of its Runtime, rank 0 is killed before it has written its dump.

Trigger: Rank 0 takes 4 s longer for the dump than the other nodes.
"""

from pathlib import Path

from harness.scenario import Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict


def check_dump(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("model.cpp"), 0 if scenario.is_control else 4]
    process = scenario.complete_run("--nodes 3 --workers 2", command, scenario.directory, 60)
    actual = process.status, process.output, read_text(Path("dump.txt"))
    expected = 3, "unstable\n", "unstable\n"
    return actual == expected, f"(status, output, dump.txt) = {expected}", actual


run_scenario(check_dump)
