"""Bug: If the tasks of a node read more than 64 files that `main` has written, each `open` copies the whole file.

Trigger: The set-up writes 80 forcing files of 2 MiB and never changes them. In each of 100 steps, tasks read 8 bytes
of each.

Control: There are 60 files.
"""

from harness.costs import count_written_mebibytes
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

MAX_MEBIBYTES = 3 * 320  # Each of the 2 programs writes 160 MiB. A copy at each open adds 16,000 MiB.


def check_written_bytes(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("model.cpp"), "control" if scenario.is_control else "trigger"]
    scenario.enter_directory("work")
    mebibytes, output = count_written_mebibytes(scenario, "--nodes 2 --workers 1", command)
    is_right = output == "8000\n" and mebibytes < MAX_MEBIBYTES
    return is_right, f"the level 8000 and under {MAX_MEBIBYTES} MiB of writes", f"{output} and {mebibytes} MiB"


run_scenario(check_written_bytes)
