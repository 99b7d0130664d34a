"""Bug: With `./model > >(tee log)`, a killed `tee` goes unnoticed, and the run succeeds with half its output.

Trigger: `bash -c "./model > >(tee log); echo end"`, and SIGKILL to the `tee` of rank 0.

Control: The same fault with `./model | tee log`.
"""

import signal

from harness.processes import get_arguments, list_process_tree, require, send_signal, wait_until
from harness.scenario import Scenario, find_agent, read_status, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict


def check_filter(scenario: Scenario) -> Verdict:
    model = scenario.build_program("stepping_model.cpp")
    directory = scenario.create_directory("work")
    script = f"{model} 900 3 {'| tee log' if scenario.is_control else '> >(tee log)'}; echo end"
    process = scenario.start_run("--nodes 3 --workers 1", ["bash", "-c", script], directory)
    wait_until(lambda: read_status(directory / "run")["last_acknowledged_position"] > 0, "a checkpoint")
    pids = list_process_tree(find_agent(process, 0))
    filter_pids = [pid for pid in pids if get_arguments(pid)[:1] == ["tee"]]
    require(filter_pids, "rank 0 has no process of tee")
    send_signal(filter_pids, signal.SIGKILL)
    process.wait_for_exit(60)
    result = process.status, len(process.output.splitlines()), len(read_text(directory / "log").splitlines())
    return result == (0, 2702, 2701), "status, printed lines and lines of the log (0, 2702, 2701)", result


run_scenario(check_filter)
