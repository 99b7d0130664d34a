"""Bug: After a script has once sent SIGKILL to a process group, no SIGKILL from outside causes a recovery.

Trigger: `timeout -s KILL` ends an optional command. After the program, rank 0's `gzip` in a pipeline is killed.

Control: `timeout` sends SIGTERM. `gzip` is killed as well.
"""

import signal

from harness.comparison import compare_results, run_program, run_reference_program
from harness.processes import Process, get_arguments, list_process_tree, send_signal, wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_output(scenario: Scenario) -> Verdict:
    model = scenario.build_program("row_writer.cpp")
    signal_name = "TERM" if scenario.is_control else "KILL"
    script = f"timeout -s {signal_name} 0.1 sleep 5; {model} 3; seq 8000000 | gzip -n | sha256sum"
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
