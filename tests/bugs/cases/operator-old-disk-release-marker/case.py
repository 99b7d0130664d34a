"""Bug: One old disk makes `reprise collect` skip every output and then delete all copies, with status 0.

Trigger: 5 machines with their own disks and `--output-location local`. Run A is collected. Run B starts with
`--overwrite` while machine 4 is down, and finishes. Machine 4 is back, and all five run `reprise collect`.
"""

import shutil

from harness.machines import LoopbackMachines
from harness.processes import require, wait_for_all
from harness.scenario import Scenario, run_scenario
from harness.trees import read_tree
from harness.verdict import Verdict


def run_steps(scenario: Scenario) -> Verdict:
    scenario.enter_directory("case")
    model = scenario.build_program("configurable_model.cpp")
    program = [model, "steps=600", "file=20", "store=300", "name=100", "seed=2"]
    scenario.run_sequential(program)
    expected = read_tree(scenario.directory / "reference/out")
    machines = LoopbackMachines(scenario, 5)
    options = ["--output-location", "local", "--startup-timeout", 2]
    # Run A is complete, and its files are collected and archived.
    nodes = machines.start_commands("node", *options, "--", model, "steps=100", "file=5", "seed=1")
    require(wait_for_all(nodes) == [0] * 5, f"run A failed: {nodes[0].describe_result()}")
    collectors = machines.start_commands("collect")
    require(wait_for_all(collectors) == [0] * 5, f"the collection of run A failed: {collectors[0].describe_result()}")
    for disk in machines.disks:
        shutil.rmtree(disk / "out", ignore_errors=True)
    # Run B replaces it while machine 4 is down.
    nodes = machines.start_commands("node", *options, "--overwrite", "--", *program, indices=range(4))
    require(wait_for_all(nodes, 50) == [0] * 4, f"run B failed: {nodes[0].describe_result()}")
    if scenario.is_control:
        shutil.rmtree(machines.disks[4] / "run")

    # Machine 4 is back, with its old disk.
    collectors = machines.start_commands("collect")
    statuses = wait_for_all(collectors)
    files = read_tree(machines.disks[0] / "out")
    correct_count = sum(files.get(name) == content for name, content in expected.items())
    copy_count = sum(len(list(disk.glob("run/node-*/checkpoints/output-*"))) for disk in machines.disks)
    return (
        statuses == [0] * 5 and correct_count == len(expected),
        f"status 0 and {len(expected)} files on machine 0",
        f"{collectors[0].describe_result()}, {correct_count} files, and {copy_count} copies left",
    )


run_scenario(run_steps)
