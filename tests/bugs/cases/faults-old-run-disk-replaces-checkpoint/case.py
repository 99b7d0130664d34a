"""Bug: Promises: B3, F2, F8 (a node that returns with an old disk is not trusted; one old disk never hides an
acknowledged checkpoint).

Trigger: `reprise node`, 5 machines, separate disks, default settings. A first run ends. Machine 4 is down when the
second run starts with

Machine 4 is down when the second run starts with --overwrite, and is back for its --resume. In the control, its
disk is empty.
"""

import shutil
import signal
import subprocess

from harness.machines import NetworkMachines
from harness.processes import poll_until, require, send_signal
from harness.scenario import Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict

NODE_COUNT, ABSENT_NODE = 5, 4


def wait_for_statuses(machines, nodes, timeout_seconds):
    poll_until(lambda: all(machines.agents[node].poll() is not None for node in nodes), timeout_seconds)
    return [machines.agents[node].poll() for node in nodes]


def check_resume(scenario: Scenario) -> Verdict:
    model = scenario.build_program("stepping_model.cpp", output="model")
    command = [model, "2500", "0"]
    reference = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
    machines = NetworkMachines(scenario, NODE_COUNT)
    all_nodes, present_nodes = range(NODE_COUNT), range(NODE_COUNT - 1)
    for node in all_nodes:
        machines.start_node(node, [], command, "first")
    require(wait_for_statuses(machines, all_nodes, 30) == [0] * NODE_COUNT, "the first run failed")
    if scenario.is_control:
        shutil.rmtree(machines.get_node_directory(ABSENT_NODE))

    for node in present_nodes:  # By default, 4 of 5 nodes start after 30 s.
        machines.start_node(node, ["--overwrite"], command, "second")
    require(
        poll_until(
            lambda: machines.read_status(0)["state"] == "running"
            and machines.read_status(0)["last_acknowledged_position"] > 0,
            45,
        ),
        "the second run has no checkpoint",
    )
    send_signal([machines.agents[node].pid for node in present_nodes], signal.SIGTERM)
    require(wait_for_statuses(machines, present_nodes, 15) == [143] * len(present_nodes), "the second run did not stop")
    position = machines.read_status(0)["last_acknowledged_position"]

    for node in all_nodes:
        machines.start_node(node, ["--resume"], command, "resume")
    statuses = wait_for_statuses(machines, all_nodes, 25)
    start_line = next((line for line in read_text("resume.stderr").splitlines() if "starts on" in line), "")
    is_correct = statuses == [0] * NODE_COUNT and read_text("resume.stdout") == reference.communicate()[0]
    is_correct &= f"checkpoint at task {position};" in start_line
    actual = f"statuses {statuses}; {start_line}; {machines.read_status(0)['message'][:130]}"
    if not is_correct:
        machines.kill_nodes(all_nodes)
        for node in present_nodes:
            machines.start_node(node, ["--resume", "--startup-timeout", 1], command, "retry")
        poll_until(lambda: "starts on" in read_text("retry.stderr"), 10)
        actual += f"; a further --resume without machine 4: {read_text('retry.stderr').splitlines()[:1]}"
    return is_correct, f"--resume to continue from task {position} and finish with status 0", actual


run_scenario(check_resume)
