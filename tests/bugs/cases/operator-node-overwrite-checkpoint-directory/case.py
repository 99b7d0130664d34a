"""Bug: `reprise node --overwrite` does not overwrite a run that has a --checkpoint-directory.

Trigger: `reprise node --checkpoint-directory saved` (as under mpirun), and then a new run with the same options and
`--overwrite`. No fault.
"""


from harness.processes import require, wait_for_all
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def run_steps(scenario: Scenario) -> Verdict:
    scenario.enter_directory("case")
    model = scenario.build_program("configurable_model.cpp")
    program = [model, "steps=100", "seed=2"]
    expected = scenario.run_sequential(program).output
    options = ["--run-directory", "run"] + ([] if scenario.is_control else ["--checkpoint-directory", "saved"])
    nodes = scenario.start_nodes(3, *options, "--", model, "steps=100", "seed=1")
    require(wait_for_all(nodes) == [0] * 3, f"the first run failed: {nodes[0].describe_result()}")
    nodes = scenario.start_nodes(3, *options, "--overwrite", "--", *program)
    statuses = wait_for_all(nodes)
    output = "".join(node.output for node in nodes)
    return (
        statuses == [0] * 3 and output == expected,
        f"status 0 and {expected.split()}",
        f"node 0: {nodes[0].describe_result()}",
    )


run_scenario(run_steps)
