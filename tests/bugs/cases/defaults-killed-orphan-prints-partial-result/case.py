"""Bug: SIGKILL to a process substitution within a pipeline gives a partial result with status 0.

Trigger: Rank 0's `gzip` in `sha256sum <(gzip) | cut` is killed. Its parent exits without reaping it.

Control: The same `gzip` is killed in an ordinary pipeline.
"""

import signal

from harness.comparison import compare_results, run_program, run_reference_program
from harness.processes import Process, get_arguments, list_process_tree, send_signal, wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_output(scenario: Scenario) -> Verdict:
    model = scenario.build_program("row_writer.cpp")
    compressor = "gzip -n < <(seq 8000000)"
    checksum = f"{compressor} | sha256sum" if scenario.is_control else f"sha256sum < <(exec {compressor})"
    script = f"set -eo pipefail; {model} 3; {checksum} | cut -c 1-16"
    command = ["bash", "-c", script]

    def kill_gzip(launcher: Process, run_directory: str) -> None:
        script_pid = scenario.find_program(run_directory, 0)
        pids = wait_until(
            lambda: [pid for pid in list_process_tree(script_pid) if get_arguments(pid)[:1] == ["gzip"]], "gzip"
        )
        send_signal(pids, signal.SIGKILL)

    expected = run_reference_program(scenario, command)
    return compare_results(expected, run_program(scenario, command, "--nodes 2", during=kill_gzip))


run_scenario(check_output)
