"""Bug: A task that reads the last record of a file to which `main` appends makes the agent copy the whole file.

Trigger: In each of 200 steps, `main` appends 1 MiB to a forcing file, launches tasks that read 8 bytes of the new
record, and waits for them.

Control: `main` writes each record to a file of its own.
"""

from harness.costs import count_written_mebibytes
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

MAX_MEBIBYTES = 3 * 400  # Each of the 2 programs writes 200 MiB. A copy in each step adds 20,000 MiB for each node.


def check_written_bytes(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("model.cpp"), "control" if scenario.is_control else "trigger"]
    scenario.enter_directory("work")
    mebibytes, output = count_written_mebibytes(scenario, "--nodes 2 --workers 1", command)
    is_right = output == "200\n" and mebibytes < MAX_MEBIBYTES
    return is_right, f"the level 200 and under {MAX_MEBIBYTES} MiB of writes", f"{output} and {mebibytes} MiB"


run_scenario(check_written_bytes)
