"""Bug: A delivered or locally published output ignores the mode that its task sets, if that is the default mode.

Trigger: with umask 022, a task calls chmod or fchmod with 644; the file that it replaces has mode 666. A third task
sets no mode. The control sets 640.
"""

import os

from harness.runs import LocalRun
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

NAMES = ("by-path", "by-descriptor", "inherited")


def check_modes(scenario: Scenario) -> Verdict:
    os.umask(0o022)
    mode = "640" if scenario.is_control else "644"
    command = [PYTHON, scenario.copy_source("modes.py"), mode]
    results = []
    for options in ("--sequential", "--nodes 2 --output-location coordinator", "--nodes 2 --output-location local"):
        run = LocalRun(scenario, dict.fromkeys(NAMES, "previous job\n"))
        paths = [run.working_directory / name for name in NAMES]
        for path in paths:
            path.chmod(0o666)
        status = run.run_to_end(options.split(), command)
        results.append([status, *(f"{path.stat().st_mode & 0o777:o}" for path in paths)])
    expected = [[0, mode, mode, "666"]] * 3
    return results == expected, expected, results


run_scenario(check_modes)
