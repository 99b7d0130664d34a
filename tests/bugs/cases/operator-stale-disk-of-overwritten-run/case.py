"""Bug: One old disk destroys the checkpoints of a run at --resume.

Trigger: `reprise node` on 5 machines with their own disks. Run B starts with `--overwrite` while machine 4 is down,
so that disk keeps the earlier run A. B stops or ends. Machine 4 is back, and all five get `--resume`. Default
options.
"""

import shutil

from harness.processes import require, wait_for_all
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def run_steps(scenario: Scenario) -> Verdict:
    scenario.enter_directory("case")
    model = scenario.build_program("configurable_model.cpp")
    program = [model, "steps=400", "name=200", "seed=2"]
    expected = scenario.run_sequential(program).output
    options = ["--run-directory", "disk-{index}"]
    # Run A uses 5 machines, each with a disk of its own.
    nodes = scenario.start_nodes(5, *options, "--", model, "steps=600", "seed=1")
    require(wait_for_all(nodes) == [0] * 5, f"run A failed: {nodes[0].describe_result()}")
    # Run B replaces it while machine 4 is down. With default options, it starts after 30 s.
    nodes = scenario.start_nodes(5, *options, "--overwrite", "--", *program, "steps=200", "silent=1", indices=range(4))
    require(wait_for_all(nodes, 50) == [0] * 4, f"run B failed: {nodes[0].describe_result()}")
    names_before = [entry["name"] for entry in scenario.list_checkpoints("disk-0")]
    require("step-200" in names_before, f"run B lists {names_before}")
    if scenario.is_control:
        shutil.rmtree("disk-4")

    # Machine 4 is back, with its old disk.
    nodes = scenario.start_nodes(5, *options, "--resume", "--", *program)
    statuses = wait_for_all(nodes, 15)
    print("resume on 5 machines:", statuses, nodes[0].error[:500])
    output = "".join(node.output for node in nodes)
    if statuses == [0] * 5:
        return output == expected, f"status 0 and {expected.split()}", f"status 0 and {output.split()}"
    shutil.rmtree("disk-4")
    nodes = scenario.start_nodes(5, *options, "--resume", "--", *program)
    retry_statuses = wait_for_all(nodes, 12)
    names_after = [entry["name"] for entry in scenario.list_checkpoints("disk-0")]
    return (
        False,
        f"status 0 and {expected.split()} from run B, which had {names_before}",
        (
            f"status {statuses[0]}, then status {retry_statuses[0]} after erasing the old disk, and the checkpoints"
            f" {names_after}"
        ),
    )


run_scenario(run_steps)
