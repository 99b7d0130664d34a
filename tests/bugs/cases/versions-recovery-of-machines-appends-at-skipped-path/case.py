"""Bug: Under `local`, a recovery appends twice to the path of skipped launches. The status is 0.

Trigger: A checkpoint lies between two skipped launches, and rank 0's program is killed after its append. The recovery
must stop the run under `local`, and be exact under `coordinator`.

Control: There is no kill, so both runs must be exact.
"""

import os
import signal

from harness.network import Network
from harness.processes import get_arguments, list_process_tree, wait_until
from harness.runs import Cluster, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

OPERATIONS = ["skip a", "checkpoint base", "skip a", "append a", "barrier", "size a"]
# The location, whether the working directory is shared, the initial files, and the line of the sequential program.
RUNS: list[tuple[str, bool, dict[str, str], str]] = [
    ("local", True, {"a": "the original\n"}, "size a 24"),
    ("coordinator", False, {}, "size a 11"),
]


def check_recoveries(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("file_operations.cpp"), 0, *OPERATIONS]
    network = Network(2)
    for location, is_shared, files, expected_line in RUNS:
        barrier = scenario.create_directory(f"barrier-{location}")
        os.environ["REPRISE_DIRECT_PATHS"] = str(barrier)
        run = Cluster(scenario, 2, files, is_shared, network=network)
        options = ["--placement", "static", "--output-location", location, "--checkpoint-interval", 1000]
        run.start_nodes(options, command)
        wait_until((barrier / "reached").exists, "the barrier")
        path = run.get_working_directory(0) / "a"
        wait_until(lambda: path.exists() and "appended" in path.read_text(), "the append")
        if not scenario.is_control:
            pids = list_process_tree(run.agents[0].pid)
            os.kill(next(pid for pid in pids if get_arguments(pid)[1:] == ["0", *OPERATIONS]), signal.SIGKILL)
        (barrier / "open").touch()
        status = run.wait_for_exit()
        if location == "local" and not scenario.is_control:
            if status != 1 or "uses a, whose predicated launches may all have been skipped" not in run.read_error():
                return False, "a stop that names the file", format_outcome(run, status, run.read_lines())
        elif (status, run.read_lines()) != (0, [expected_line]):
            return False, expected_line, format_outcome(run, status, run.read_lines())
    return True, "a stop or the exact line", "those"


run_scenario(check_recoveries)
