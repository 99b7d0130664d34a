"""Bug: After a node with an old disk has joined, the loss of rank 0's machine loses output files, with status 0.

Trigger: 5 machines with their own disks, default output location. Run A succeeds. Run B starts with `--overwrite`
while machine 4 is down (`--startup-timeout` only shortens the 30 s wait). Machine 4 joins with its old disk. Later
machine 0 crashes.
"""

import shutil
import signal

from harness.machines import LoopbackMachines
from harness.processes import require, wait_for_all, wait_until
from harness.scenario import Scenario, run_scenario
from harness.trees import read_tree
from harness.verdict import Verdict


def run_steps(scenario: Scenario) -> Verdict:
    scenario.enter_directory("case")
    model = scenario.build_program("configurable_model.cpp")
    program = [model, "steps=900", "file=20", "name=100", "print=100", "seed=2", "sleep=500"]
    scenario.run_sequential([*program, "sleep=0"])
    expected = read_tree(scenario.directory / "reference/out")
    machines = LoopbackMachines(scenario, 5)
    options = ["--startup-timeout", 2]
    nodes = machines.start_commands("node", *options, "--", model, "steps=100", "file=5", "seed=1")
    require(wait_for_all(nodes) == [0] * 5, f"run A failed: {nodes[0].describe_result()}")
    for disk in machines.disks:
        shutil.rmtree(disk / "out", ignore_errors=True)
    # Run B replaces it while machine 4 is down.
    nodes = machines.start_commands("node", *options, "--overwrite", "--", *program, indices=range(4))
    wait_until(lambda: "step 300 " in nodes[0].output, "the line of step 300", 40)
    if scenario.is_control:
        shutil.rmtree(machines.disks[4] / "run")
    # Machine 4 joins with its old disk. Then machine 0, which has the delivered files, is lost.
    nodes += machines.start_commands("node", *options, "--", *program, indices=[4])
    wait_until(lambda: "step 600 " in nodes[0].output, "the line of step 600", 40)
    nodes[0].send_signal(signal.SIGKILL)
    statuses = wait_for_all(nodes[1:], 40)
    print("".join(node.error for node in nodes))
    correct_count = max(
        sum(read_tree(disk / "out").get(name) == content for name, content in expected.items())
        for disk in machines.disks[1:]
    )
    return (
        statuses == [0] * 4 and correct_count == len(expected),
        f"status 0 and {len(expected)} files on the new rank 0",
        f"statuses {statuses} and {correct_count} files",
    )


run_scenario(run_steps)
