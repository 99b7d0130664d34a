"""Bug: A recovery reads a store that was replaced during the run. The status is 0.

Trigger: The user replaces input.zarr after its first read, and rank 0 is killed before a checkpoint.

Control: The store stays.
"""

import os

from harness.processes import run_checked
from harness.runs import LocalRun, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_recovery(scenario: Scenario) -> Verdict:
    marker = scenario.create_directory("direct") / "continue"
    os.environ["REPRISE_DIRECT_PATHS"] = str(marker)
    program = scenario.build_program("model.cpp")
    run = LocalRun(scenario)
    run_checked("sh", "-ec", f"cd {run.working_directory}; {program} input.zarr; {program} next.zarr")
    run.start_launcher(["--nodes", 2, "--checkpoint-interval", 0], [program])
    run.wait_for_line("before")
    if not scenario.is_control:
        run_checked("sh", "-ec", f"cd {run.working_directory}; rm -r input.zarr; mv next.zarr input.zarr")
    scenario.signal_program(run.run_directory, 0)
    marker.touch()
    status, lines = run.wait_for_exit(), run.read_lines()
    is_refused = (status, lines) == (1, ["before 10"]) and "the input file input.zarr/" in run.read_error()
    is_right = (status, lines) == (0, ["before 10", "after 10"]) if scenario.is_control else is_refused
    return is_right, "a stop that names input.zarr", format_outcome(run, status, lines)


run_scenario(check_recovery)
