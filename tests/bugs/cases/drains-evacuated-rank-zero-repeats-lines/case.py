"""Bug: Rank 0 loses its rank while it has lines to print. Its agent stays alive and prints them, and so does
its successor.

Promise: S1; lines can repeat only if the printing process dies.
Trigger: 4 machines. The reader of node 0's standard output pauses for 32 s, and that node receives SIGTERM meanwhile.
The control omits the signal.
"""

import signal
import subprocess
import threading
import time

from harness.processes import wait_for_all
from harness.runs import Cluster
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

LINE_COUNT = 4000


def check_lines(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("line_model.cpp")]
    options = ["--checkpoint-interval", 1]
    cluster = Cluster(scenario, 4)
    words = [*cluster.format_command(0, "node"), "--quiet", "--workers", 1, *options, "--", *command]
    agent = cluster.agents[0] = scenario.start_process(words, stdout=subprocess.PIPE)
    for index in range(1, 4):
        cluster.start_node(index, options, command)
    first_lines = [agent.child.stdout.readline() for _ in range(1000)]
    time.sleep(4)
    if not scenario.is_control:
        agent.send_signal(signal.SIGTERM)
    time.sleep(28)
    reader = threading.Thread(target=lambda: first_lines.extend(agent.child.stdout))
    reader.start()
    statuses = wait_for_all(cluster.agents.values(), 60)
    reader.join(5)
    lines = [line.decode().rstrip("\n") for line in first_lines] + cluster.read_lines()
    print(*map(cluster.read_log, range(4)))
    return (
        len(lines) == len(set(lines)) == LINE_COUNT,
        f"{LINE_COUNT} lines, each once",
        f"{len(lines)} lines, of which {len(set(lines))} are distinct, and the statuses {statuses}",
    )


run_scenario(check_lines)
