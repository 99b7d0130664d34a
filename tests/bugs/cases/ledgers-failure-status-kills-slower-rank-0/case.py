"""Bug: If a program ends with a non-zero status, rank 0 is killed 1 s after the first other node has exited.

Its last lines and files are lost, and the run reports the program's own status as if it had reached its end.

Trigger: The program returns 3. Rank 0 is behind the others, here because the reader of standard output starts 5 s late.

Control: The program returns 0.
"""

import subprocess
import time
from pathlib import Path

from harness.scenario import Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict

LINE_COUNT, READER_DELAY_SECONDS = 200001, 5


def check_last_output(scenario: Scenario) -> Verdict:
    exit_status = 0 if scenario.is_control else 3
    options = ["run", "--nodes", 3, "--workers", 1, "--quiet", "--run-directory", "run"]
    program = scenario.build_program("model.cpp")
    run = scenario.start_reprise(*options, "--", program, exit_status, stdout=subprocess.PIPE)
    assert run.child.stdout is not None
    lines = [run.child.stdout.readline()]
    time.sleep(READER_DELAY_SECONDS)
    lines += run.child.stdout.readlines()
    actual = run.wait_for_exit().status, len(lines), lines[-1], read_text(Path("summary.txt"))
    expected = exit_status, LINE_COUNT, b"not converged\n", "not converged\n"
    return actual == expected, f"(status, line count, last line, summary.txt) = {expected}", actual


run_scenario(check_last_output)
