"""Bug: The run hangs if a thread of `main` reads an output directly after a checkpoint.

Trigger: On 2 nodes, `main` writes an output twice, requests a checkpoint, and joins a thread that reads the file. The
run restarts from that checkpoint with synchronous outputs, and then makes no progress. There is no fault.

Control: `main` reads the file itself.
"""

from harness.comparison import run_program
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("model.cpp"), "main" if scenario.is_control else "thread"]
    actual = run_program(scenario, command, "--nodes 2", timeout_seconds=20)
    return (
        (actual.status, actual.output) == (0, "version 2\n"),
        "status 0 and 'version 2'",
        f"status {actual.status}, {actual.output!r} {actual.error[-260:]}",
    )


run_scenario(check_scenario)
