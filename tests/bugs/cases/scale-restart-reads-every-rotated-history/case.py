"""Bug: A resume or recovery reads the last record of every history that the run has ever written.

Promises: T12 (a resume costs about as much at record 10,000 as at record 10) and T3.
Trigger: a program with loop state begins a new history after every second record, as for daily files, writes 200
records of 2 MiB, and is resumed. The control writes the same records to one history.
Cause: HistoryPublisher keeps the marks of a path for ever, and verify_stores calls HistoryStore::has_record for each
path at every restart, which hashes the whole record. No checkpoint begins meanwhile.
"""

from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict

RECORD_COUNT = 200
MAX_MEBIBYTES = 100


def count_read_bytes() -> int:
    """Includes the descendants that have been reaped."""
    return int(dict(line.split(": ") for line in read_text("/proc/self/io").splitlines())["rchar"])


def check_product(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("model.cpp"), RECORD_COUNT, RECORD_COUNT if scenario.is_control else 2]
    work = scenario.create_directory("work")
    for options in ("", "--resume"):
        initial_bytes = count_read_bytes()
        process = scenario.complete_run(f"--nodes 2 --workers 1 {options}", command, work, 100)
        require(process.status == 0, process.describe_result())
    mebibytes = (count_read_bytes() - initial_bytes) >> 20
    return mebibytes < MAX_MEBIBYTES, f"that the resume reads under {MAX_MEBIBYTES} MiB", f"{mebibytes} MiB"


run_scenario(check_product)
