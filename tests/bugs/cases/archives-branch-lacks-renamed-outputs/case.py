"""Bug: After --resume-from, the outputs that the first branch has since moved with their directory are missing.

Trigger: one machine, no fault. After the checkpoint, `main` renames a store and a directory with an output. The second
branch uses no file. The control omits the renames.
"""

from harness.processes import require
from harness.runs import LocalRun, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict, select_outcome


def check_scenario(scenario: Scenario) -> Verdict:
    start = [scenario.build_program("file_operations.cpp"), 0, "store t.zarr", "out d/a", "checkpoint first"]
    _, expected_files = scenario.run_reference(start, is_sequential=True)
    run = LocalRun(scenario)
    renames = [] if scenario.is_control else ["mv t.zarr s.zarr", "mv d e"]
    require(run.run_to_end(["--nodes", 2], [*start, *renames, "step"]) == 0, "the first branch failed")
    status = run.run_to_end(["--nodes", 2, "--resume-from", "first"], [*start, "step"])
    files = run.read_files()
    wrong_names = [name for name, content in expected_files.items() if files.get(name) != content]
    outcome = select_outcome(status == 0 and not wrong_names, status != 0)
    return outcome, "the files of --sequential", format_outcome(run, status, f"different: {wrong_names}")


run_scenario(check_scenario)
