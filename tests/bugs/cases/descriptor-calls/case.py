"""Further calls on descriptors of existing files, like those of specs-dprintf-read-write.

Trigger: the tests of program.py on 3 nodes. The control has no launcher.
"""

import re
from pathlib import Path

from harness.comparison import compare_results, run_program, run_reference_program
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    source = scenario.find_source("program.py")
    names = re.findall(r"^def (test_\w+)", source.read_text(), re.MULTILINE)

    def create_files(directory: Path) -> None:
        for name in names:
            (directory / name).write_text("old\n")

    command = [PYTHON, source, *names]
    expected = run_reference_program(scenario, command, prepare=create_files)
    options = None if scenario.is_control else "--nodes 3"
    return compare_results(expected, run_program(scenario, command, options, create_files))


run_scenario(check_scenario)
