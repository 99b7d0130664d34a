"""Bug: Making a directory read-only after its outputs have been written ends the run.

Trigger: `main` waits for the task that writes `month_1/mean.txt`, and calls `chmod("month_1", 0555)`. In the
control, it first looks the file up.
"""

import os

from harness.runs import LocalRun, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

USER_ID = 65534


def check_scenario(scenario: Scenario) -> Verdict:
    scenario.share_installation()
    program = scenario.build_program("program.cpp")
    os.chown(scenario.directory, USER_ID, USER_ID)
    os.setgid(USER_ID)
    os.setuid(USER_ID)  # Modes do not restrict root.
    run = LocalRun(scenario)
    status = run.run_to_end(["--nodes", "3"], [program, "stat" if scenario.is_control else "none"])
    file_count = len(run.read_files())
    return status == 0 and file_count == 3, "status 0, 3 files", format_outcome(run, status, f"{file_count} files")


run_scenario(check_scenario)
