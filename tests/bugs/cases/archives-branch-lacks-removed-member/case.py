"""Bug: After --resume-from, a store lacks a member that another branch has removed, or has its content (status 0).

Trigger: one machine, no fault. After the checkpoint, `main` of the first branch has changed two members of the store.
"""

from harness.processes import require
from harness.runs import LocalRun, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict, select_outcome


def check_scenario(scenario: Scenario) -> Verdict:
    start = [scenario.build_program("file_operations.cpp"), 0, "store t.zarr", "checkpoint first"]
    second = [*start, "load t.zarr"]
    _, expected_files = scenario.run_reference(second, is_sequential=True)
    run = LocalRun(scenario)
    changes = [] if scenario.is_control else ["rm t.zarr/.zmetadata", "write t.zarr/level/.zattrs"]
    require(run.run_to_end(["--nodes", 2], [*start, *changes, "step"]) == 0, "the first branch failed")
    status = run.run_to_end(["--nodes", 2, "--resume-from", "first"], second)
    files = run.read_files()
    wrong_names = [name for name, content in expected_files.items() if files.get(name) != content]
    outcome = select_outcome(status == 0 and not wrong_names, status != 0)
    return outcome, "the files of --sequential", format_outcome(run, status, f"different: {wrong_names}")


run_scenario(check_scenario)
