"""Bug: SIGKILL to a command of a pipeline after the program prints a partial result in the place of the real one.

Trigger: Rank 0's `gzip` in `./model; seq N | gzip | sha256sum` is killed. The script has `set -eo pipefail`.

Control: No process is killed.
"""

import signal

from harness.comparison import compare_results, run_program, run_reference_program
from harness.processes import Process, get_arguments, list_process_tree, send_signal, wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

ATTEMPT_COUNT = 3  # The line races with the report of the child's status.


def check_output(scenario: Scenario) -> Verdict:
    model = scenario.build_program("row_writer.cpp")
    command = ["bash", "-c", f"set -eo pipefail; {model} 3; seq 8000000 | gzip -n | sha256sum; echo done"]

    def kill_gzip(launcher: Process, run_directory: str) -> None:
        script_pid = scenario.find_program(run_directory, 0)
        pids = wait_until(
            lambda: [pid for pid in list_process_tree(script_pid) if get_arguments(pid)[:1] == ["gzip"]], "gzip"
        )
        send_signal(pids, signal.SIGKILL)

    expected = run_reference_program(scenario, command)
    for _ in range(ATTEMPT_COUNT):
        actual = run_program(scenario, command, "--nodes 2", during=None if scenario.is_control else kill_gzip)
        verdict = compare_results(expected, actual)
        if not verdict[0]:
            break
    return verdict


run_scenario(check_output)
