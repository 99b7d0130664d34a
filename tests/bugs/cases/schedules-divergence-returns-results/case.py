"""Bug: After a node without tiles has diverged, `wait` still returns on the others, which print the lines of many
steps.

Promise: R12, and "none of a wait, an output file, a checkpoint and the exit happens unless all nodes agree" in
architecture.md.
Trigger: 8 nodes have 4 tiles. Node 7 has none, is late, and passes another argument in step 20.
Cause: 127 of 128 critical reductions omit the nodes without tiles (choose_reduction_pattern), so only those nodes
compare their digest, when they have the result.

Control: each node has a tile.
"""

from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

DIVERGENT_STEP = 20


def check_divergence(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("divergent_model.cpp"), 8 if scenario.is_control else 4, DIVERGENT_STEP]
    # Nodes that all spin use recursive doubling, which omits none.
    options = "--nodes 8 --workers 1 --placement static --option may_spin=false"
    run = scenario.complete_run(options, command, scenario.create_directory("work"))
    later_lines = run.output.splitlines()[DIVERGENT_STEP:]
    return (
        run.status == 1 and not later_lines,
        f"status 1, and no line from step {DIVERGENT_STEP} on",
        f"status {run.status}, and {len(later_lines)} such lines",
    )


run_scenario(check_divergence)
