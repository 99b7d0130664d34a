"""Bug: A pipeline prints a partial result after the script has reaped its killed command, but before it reports that.

Trigger: Rank 0's `sleep` in `./model; (sleep 3; echo data) | wc -l` is killed with its subshell, and strace delays the
return of the script's wait, as a busy machine can.

Control: No process is killed.
"""

import signal

from harness.comparison import compare_results, run_program, run_reference_program
from harness.processes import Process, get_arguments, list_process_tree, send_signal, wait_until
from harness.scenario import Scenario, get_parent_id, run_scenario
from harness.verdict import Verdict


def check_output(scenario: Scenario) -> Verdict:
    model = scenario.build_program("row_writer.cpp")
    command = ["bash", "-c", f"set -eo pipefail; {model} 3; (sleep 3 >&-; echo data) | (sleep 1.5; wc -l); echo done"]

    def kill_producer(launcher: Process, run_directory: str) -> None:
        script_pid = scenario.find_program(run_directory, 0)
        [sleep_pid] = wait_until(
            lambda: [pid for pid in list_process_tree(script_pid) if get_arguments(pid) == ["sleep", "3"]], "sleep"
        )
        delay = "--inject=wait4:delay_exit=3000000"
        tracer = scenario.start_process(["strace", "--trace=wait4", delay, "--attach", script_pid])
        wait_until(lambda: "attached" in tracer.error, "strace")
        send_signal([get_parent_id(sleep_pid)], signal.SIGKILL)

    expected = run_reference_program(scenario, command)
    actual = run_program(scenario, command, "--nodes 2", during=None if scenario.is_control else kill_producer)
    return compare_results(expected, actual)


run_scenario(check_output)
