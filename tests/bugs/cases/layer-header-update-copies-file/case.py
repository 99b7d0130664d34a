"""Bug: Updating the header of a history file with `fprintf` copies the whole file in each step.

Trigger: Each of 300 steps launches tasks, rewrites the 17-byte header with `rewind` and `fprintf`, and appends 256
KiB. No task reads a file. The case takes 200 steps and reads a field every 20, to bound the disk space.

Control: The program formats the header with `snprintf` and writes it with `fputs`.
"""

from harness.costs import count_written_mebibytes
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

MAX_MEBIBYTES = 3 * 100  # Each of the 2 programs writes 50 MiB. A copy in each step adds 5,000 MiB for each node.


def check_written_bytes(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("model.cpp"), "control" if scenario.is_control else "trigger"]
    scenario.enter_directory("work")
    mebibytes, output = count_written_mebibytes(scenario, "--nodes 2 --workers 1", command)
    is_right = output == "200\n" and mebibytes < MAX_MEBIBYTES
    return is_right, f"the level 200 and under {MAX_MEBIBYTES} MiB of writes", f"{output} and {mebibytes} MiB"


run_scenario(check_written_bytes)
