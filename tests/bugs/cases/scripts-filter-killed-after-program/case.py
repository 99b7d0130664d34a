"""Bug: A filter that is killed after the program has exited causes no recovery, and the run succeeds without its
result.

Trigger: `./model | ./summarize > summary.txt; echo end`. The filter does its work at the end of its input, as `sort`
does, and then gets SIGKILL, as from the OOM killer.

Control: The same signal while the program runs.
"""

import signal
import time

from harness.processes import get_arguments, list_process_tree, send_signal, wait_until
from harness.scenario import PYTHON, Scenario, find_agent, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict


def check_summary(scenario: Scenario) -> Verdict:
    model = scenario.build_program("stepping_model.cpp")
    source = scenario.copy_source("summarize.py")
    directory = scenario.create_directory("work")
    script = f"{model} 300 1 | {PYTHON} {source} > summary.txt; echo end"
    process = scenario.start_run("--nodes 1 --workers 1", ["bash", "-c", script], directory)
    wait_until(lambda: ("first line" if scenario.is_control else "end of input") in process.error, "the filter")
    time.sleep(0.3)
    pids = list_process_tree(find_agent(process, 0))
    send_signal([pid for pid in pids if get_arguments(pid)[1:] == [source]], signal.SIGKILL)
    result = process.wait_for_exit(60).status, read_text(directory / "summary.txt")
    return result == (0, "301\n"), "status 0 and the summary 301", result


run_scenario(check_summary)
