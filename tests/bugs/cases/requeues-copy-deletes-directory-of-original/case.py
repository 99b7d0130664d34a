"""Bug: The resume of a copied case removes a directory of the original case.

Trigger: with umask 077, the program runs in case/work and writes ../logs/log.txt. `cp -a` copies the finished case,
and the copy is extended by `--resume`. The control has umask 022.
"""

import os

from harness.processes import require, run_checked
from harness.scenario import Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict


def check_copy(scenario: Scenario) -> Verdict:
    program = scenario.build_program("program.cpp")
    os.umask(0o022 if scenario.is_control else 0o077)
    first = scenario.complete_run("--nodes 3 --workers 1", [program, 10], scenario.create_directory("case/work"))
    require(first.status == 0, f"the first run failed: {first.describe_result()}")
    run_checked("cp", "-a", "case", "copy")
    resumed = scenario.complete_run("--nodes 3 --workers 1 --resume", [program, 20], scenario.directory / "copy/work")
    row_counts = [len(read_text(f"{name}/logs/log.txt").splitlines()) for name in ("case", "copy")]
    actual = f"{row_counts}, {resumed.describe_result()}"
    return row_counts == [10, 20], "[10, 20] rows in the original and the copy", actual


run_scenario(check_copy)
