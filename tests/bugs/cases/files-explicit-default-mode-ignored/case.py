"""Bug: The mode that a task sets is ignored if it equals the default mode.

Trigger: with umask 022, a task calls `chmod(staging_path, 0644)`; the file that it replaces has mode 666. The
control sets 640.
"""

import os

from harness.runs import LocalRun, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    os.umask(0o022)
    mode = "640" if scenario.is_control else "644"
    run = LocalRun(scenario, {"result.txt": "previous job\n"})
    path = run.working_directory / "result.txt"
    path.chmod(0o666)
    status = run.run_to_end(["--nodes", "2"], [scenario.build_program("program.cpp"), mode])
    actual = f"{path.stat().st_mode & 0o777:o}"
    return status == 0 and actual == mode, f"status 0, mode {mode}", format_outcome(run, status, f"mode {actual}")


run_scenario(check_scenario)
