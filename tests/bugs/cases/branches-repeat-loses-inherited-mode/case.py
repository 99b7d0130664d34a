"""Bug: A repeated output loses the mode 0600 that it inherits, if `main` removed it before the interruption (status 0).

Trigger: SIGINT after the removal, and `--resume`.

Control: No interruption.
"""

import signal

from harness.comparison import run_program
from harness.processes import Process, require, wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

OPTIONS = "--nodes 1 --checkpoint-interval 1000"


def interrupt_run(launcher: Process, _run_directory: str) -> None:
    wait_until(lambda: "paused" in launcher.error, "the removal of state.txt")
    launcher.send_signal(signal.SIGINT)


def check_scenario(scenario: Scenario) -> Verdict:
    model = scenario.build_program("model.cpp")
    if scenario.is_control:
        actual = run_program(scenario, [model], OPTIONS)
    else:
        first = run_program(scenario, [model, "pause"], OPTIONS, during=interrupt_run)
        require(first.status == 130, f"the first run ended with status {first.status}")
        actual = run_program(scenario, [model], f"{OPTIONS} --resume", previous=first)
    mode = actual.files.get("mode.txt")
    return (actual.status, mode) == (0, b"600"), "status 0 and the mode 600", f"status {actual.status} and {mode!r}"


run_scenario(check_scenario)
