"""Bug: The restart with synchronous outputs stops, since it cannot keep the version of a renamed output.

Trigger: separate disks, no fault. An extension renames an output, and then saves a store inside a store, which
restarts the run. The control omits that store.
"""

from harness.processes import require
from harness.runs import Cluster, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.trees import describe_difference
from harness.verdict import Verdict, select_outcome

FIRST_OPERATIONS = "mkdir d;store t.zarr;tile-out c 1;tile-out b 0;checkpoint c1;tile-out a 2;ls d;checkpoint c2"
LATER_OPERATIONS = (
    "size d/y;store t.zarr;tile-out d/x 0;large d/x;ls d;tile-out b 0;load t.zarr;large d/x;rm t.zarr;tile-out c 1;"
    "store t.zarr;mv d/x c"
)


def check_scenario(scenario: Scenario) -> Verdict:
    program = [scenario.build_program("file_operations.cpp"), 0]
    first = [*program, *FIRST_OPERATIONS.split(";")]
    extended = [*first, *LATER_OPERATIONS.split(";")]
    extended += ["step" if scenario.is_control else "store t.zarr/in", "tile-out c 3"]
    _, expected_files = scenario.run_reference(extended, is_sequential=True)
    run = Cluster(scenario, 4)
    options = ["--checkpoint-interval", 1000]
    require(run.run_to_end(options, first) == 0, "the first run failed")
    status = run.run_to_end([*options, "--resume"], extended)
    files = run.read_files(0)
    actual = format_outcome(run, status, describe_difference(expected_files, files))
    return select_outcome(status == 0 and files == expected_files, status != 0), "the files of --sequential", actual


run_scenario(check_scenario)
