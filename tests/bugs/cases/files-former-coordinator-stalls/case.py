"""Bug: The whole run pauses for 30 s when a former coordinator rejoins.

Trigger: separate disks. `main` removes the restart file of three days ago. Node 0 fails, returns, and rejoins in a
handover. In the control, node 3 does.
"""

import time

from harness.processes import ScenarioError, wait_until
from harness.runs import Cluster, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

MAX_PAUSE_SECONDS = 13


def check_scenario(scenario: Scenario) -> Verdict:
    cluster = Cluster(scenario, 4)
    options, command = ["--checkpoint-interval", "1"], [scenario.build_program("program.cpp")]
    cluster.start_nodes(options, command)
    wait_until(lambda: cluster.get_checkpoint_position() > 0, "the first checkpoint")
    index = 3 if scenario.is_control else 0
    cluster.kill_node(index)
    cluster.wait_for_line("day 60")
    cluster.start_node(index, options, command)
    longest_pause, line_count, line_time = 0, 0, time.monotonic()
    deadline = line_time + 80
    while line_count < 250 and time.monotonic() < deadline and cluster.agents[1].poll() is None:
        longest_pause = max(longest_pause, time.monotonic() - line_time)
        if (count := len(cluster.read_lines())) != line_count:
            line_count, line_time = count, time.monotonic()
        time.sleep(0.05)
    status = cluster.wait_for_exit(10)
    if status == 0 and "rejoins the run" not in cluster.read_log(cluster.find_coordinator()):
        raise ScenarioError("the returning node has not rejoined the run")
    got = format_outcome(cluster, status, f"a pause of {longest_pause:.1f} s")
    return status == 0 and longest_pause <= MAX_PAUSE_SECONDS, f"no pause above {MAX_PAUSE_SECONDS} s", got


run_scenario(check_scenario)
