"""Bug: `reprise node --resume` on fewer nodes hangs, although all copies are in the shared run directory.

Trigger: 8 nodes of `reprise node` (as under mpirun or srun) with one shared run directory; then `--resume` on 4
nodes. No fault.
"""


from harness.processes import require, wait_for_all
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def run_steps(scenario: Scenario) -> Verdict:
    scenario.enter_directory("case")
    model = scenario.build_program("configurable_model.cpp")
    program = [model, "steps=600", "name=200"]
    expected = scenario.run_sequential(program).output
    # All nodes share the run directory, as under mpirun or srun on a shared file system.
    nodes = scenario.start_nodes(8, "--run-directory", "run", "--", *program, "sleep=0", "steps=200", "silent=1")
    require(wait_for_all(nodes) == [0] * 8, f"the first run failed: {nodes[0].describe_result()}")
    print("checkpoints:", [entry["name"] for entry in scenario.list_checkpoints("run")])
    node_count = 8 if scenario.is_control else 4
    nodes = scenario.start_nodes(node_count, "--run-directory", "run", "--resume", "--", *program)
    statuses = wait_for_all(nodes, 40)
    print(nodes[0].error[-900:])
    is_correct = statuses == [0] * node_count and "".join(node.output for node in nodes) == expected
    return is_correct, f"status 0 and {expected.split()} on {node_count} nodes", f"node 0: {nodes[0].describe_result()}"


run_scenario(run_steps)
