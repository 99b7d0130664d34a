"""Bug: None. A recovery must accept the files that the program waits for, and those that its tasks create or remove.

Trigger: The program looks for a cache, which a task then creates. A task of node 0 removes an input that only
node 1 has read. While the program polls for forcing.txt, node 2 is suspended, the file arrives, and node 2 is killed.
This is done on one machine, and on three that share the working directory.

Control: No node is killed.
"""

import signal

from harness.processes import list_process_tree, send_signal, wait_until
from harness.runs import Cluster, LocalRun, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

INPUTS = {"inbox/a.txt": "7"}
OPTIONS = ["--checkpoint-interval", 0]
EXPECTED_LINES = ["start", "polling", "sum 42"]


def check_recoveries(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("model.py")]
    runs: list[LocalRun | Cluster] = [LocalRun(scenario, INPUTS), Cluster(scenario, 3, INPUTS, True)]
    failures = []
    for run in runs:
        if isinstance(run, LocalRun):
            run.start_launcher(["--nodes", 3, *OPTIONS], command)
        else:
            run.start_nodes(OPTIONS, command)
        run.wait_for_line("polling")
        if isinstance(run, LocalRun):
            directory = run.working_directory
            pids = [wait_until(lambda: run.query_status()["nodes"][2]["pid"], "the program of node 2")]
        else:
            directory = run.get_working_directory(0)
            pids = list_process_tree(run.agents[2].pid)
        if not scenario.is_control:
            send_signal(pids, signal.SIGSTOP)
        (directory / "forcing.new").write_text("5")
        (directory / "forcing.new").rename(directory / "forcing.txt")
        if isinstance(run, Cluster) and not scenario.is_control:
            run.kill_node(2)
        elif not scenario.is_control:
            send_signal(pids, signal.SIGKILL)
        status = run.wait_for_exit()
        if (status, run.read_lines()) != (0, EXPECTED_LINES):
            failures.append(format_outcome(run, status, run.read_lines()))
    return not failures, f"status 0 and {EXPECTED_LINES}", failures


run_scenario(check_recoveries)
