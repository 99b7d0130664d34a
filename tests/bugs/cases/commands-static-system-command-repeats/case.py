"""Bug: A statically linked command in /usr/bin acts on the real files from every node.

Trigger: The script runs it. The run must stop first. Control: REPRISE_DIRECT_PATHS names it, on one node.
"""

import os

from harness.processes import run_checked
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_command(scenario: Scenario) -> Verdict:
    run_checked("gcc", "-static", "-o", "append", scenario.copy_source("append.c"))
    run_checked("mount", "--bind", "append", "/usr/bin/yes")
    os.environ["REPRISE_DIRECT_PATHS"] = "/usr/bin/yes" if scenario.is_control else ""
    directory = scenario.create_directory("work")
    command = ["bash", "-c", '/sbin/ldconfig -p >/dev/null; yes; exec "$0"', scenario.build_program("empty_model.c")]
    process = scenario.complete_run(f"--nodes {1 if scenario.is_control else 2} --standby off", command, directory)
    expected = (0, False, True) if scenario.is_control else (1, True, False)
    actual = (process.status, "yes, which is statically linked" in process.error, (directory / "table.txt").exists())
    return actual == expected, expected, actual


run_scenario(check_command)
