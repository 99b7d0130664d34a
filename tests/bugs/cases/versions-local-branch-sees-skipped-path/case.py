"""Bug: Under `local`, a branch finds another branch's output at the path of a skipped launch. The status is 0.

Trigger: The first branch writes that path. The second one looks it up, lists it or reads it, which must stop the run.

Control: The launch before the checkpoint is not skipped, so the second branch must get its output.
"""

from harness.network import Network
from harness.processes import require
from harness.runs import Cluster, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

OPTIONS = ["--placement", "static", "--output-location", "local"]
SKIP_MESSAGE = "uses a, whose predicated launches may all have been skipped"
# The initial files, whether they are shared, the launch before the checkpoint, the operation of each branch, and the
# expected error. Without one, the second branch must print the lines of the sequential program.
HISTORIES: list[tuple[dict[str, str], bool, str, str, str, str]] = [
    ({}, False, "skip a", "tile-out a 0", "size a", SKIP_MESSAGE),
    ({}, True, "skip a", "tile-out a 3", "count .", SKIP_MESSAGE),
    ({"a": "the original\n"}, True, "skip a", "tile-out a 0", "read a", SKIP_MESSAGE),
    ({}, True, "skip a", "tile-out a 3", "tile-read a 3", "a task uses the output file a"),
    ({}, True, "out-if a", "tile-out a 0", "read a", ""),
]


def check_branches(scenario: Scenario) -> Verdict:
    program = scenario.build_program("file_operations.cpp")
    network = Network(2)
    histories = HISTORIES[-1:] if scenario.is_control else HISTORIES
    for files, is_shared, launch, first_operation, operation, error in histories:
        command = [program, 0, launch, "checkpoint base"]
        run = Cluster(scenario, 2, files, is_shared, network=network)
        require(run.run_to_end(OPTIONS, [*command, first_operation]) == 0, f"the run failed: {run.read_error()}")
        status = run.run_to_end([*OPTIONS, "--resume-from", "base"], [*command, operation])
        lines = [] if error else scenario.run_reference([*command, operation], files, is_sequential=True)[0]
        if (status, run.read_lines()) != (1 if error else 0, lines) or error not in run.read_error():
            return False, f"{error or lines} for {operation}", format_outcome(run, status, run.read_lines())
    return True, "a stop or the exact lines", "those"


run_scenario(check_branches)
