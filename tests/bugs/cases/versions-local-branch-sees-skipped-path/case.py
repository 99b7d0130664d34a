"""Bug: Under `local`, a branch finds another branch's output at the path of a skipped launch. The status is 0.

Trigger: The first branch writes that path on the machine of rank 0. The look-up must stop the run, as it does in the
control, where that branch writes another path.
"""

from harness.processes import require
from harness.runs import Cluster, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

OPTIONS = ["--placement", "static", "--output-location", "local"]


def check_branch(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("file_operations.cpp"), 0, "skip a", "checkpoint base"]
    run = Cluster(scenario, 2)
    status = run.run_to_end(OPTIONS, [*command, f"tile-out {'b' if scenario.is_control else 'a'} 0"])
    require(status == 0, f"the first branch failed: {run.read_error()}")
    status = run.run_to_end([*OPTIONS, "--resume-from", "base"], [*command, "size a"])
    is_refused = status == 1 and "looks up a, which may be an output" in run.read_error()
    return is_refused, "a stop that names the file", format_outcome(run, status, run.read_lines())


run_scenario(check_branch)
