"""Bug: Promises: F22 (a checkpoint does not double a node's memory).

Trigger: live futures hold 256 MiB on 4 nodes, and node 0 gathers them at a checkpoint. The control has released them.
"""

from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_memory(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("model.cpp"), int(not scenario.is_control)]
    options = "--nodes 4 --workers 1 --placement static --checkpoint-interval 0"
    process = scenario.complete_run(options, command, scenario.directory, 90)
    require(process.status == 0, process.describe_result())
    size_before, size_after = map(int, process.output.split())
    return size_after < 2 * size_before, f"a peak under {2 * size_before} MiB", f"{size_after} MiB"


run_scenario(check_memory)
