"""Bug: Behind a script, a program that is killed before it creates the Runtime is not recovered; on one node the run
succeeds without results.

Trigger: `./model | tee model.log && touch complete`, and SIGKILL (as from the OOM killer) to one model during its
set-up, before `Runtime()`.

Control: The same fault without the script.
"""

import signal
import time

from harness.processes import get_arguments, list_process_tree, send_signal, wait_until
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_early_fault(scenario: Scenario) -> Verdict:
    model = [PYTHON, scenario.copy_source("slow_start.py")]
    command = model if scenario.is_control else ["bash", "-c", f"{' '.join(model)} | tee model.log && touch complete"]
    results = []
    for node_count in (1, 3):
        directory = scenario.create_directory(f"work-{node_count}")
        process = scenario.start_run(f"--nodes {node_count} --workers 1", command, directory)
        pids = wait_until(
            lambda: [pid for pid in list_process_tree(process.pid) if get_arguments(pid)[1:] == model[1:]], "the model"
        )
        time.sleep(1)
        send_signal(pids[:1], signal.SIGKILL)
        process.wait_for_exit(30)
        results.append((process.status, len(process.output.splitlines())))
    expected_results = [(0, 20)] * len(results)
    return results == expected_results, f"statuses and line counts {expected_results}", results


run_scenario(check_early_fault)
