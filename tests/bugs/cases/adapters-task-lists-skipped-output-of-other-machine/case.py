"""Bug: On separate disks, a task lists the output of a skipped launch. The status is 0.

Trigger: the predicate of a launch with an output is false, and the task runs on another machine than rank 0's.

Control: The machines share the working directory.
"""

from harness.runs import Cluster, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_listing(scenario: Scenario) -> Verdict:
    run = Cluster(scenario, 2, {"module.py": ""}, is_working_directory_shared=scenario.is_control)
    status = run.run_to_end(["--placement", "static"], [PYTHON, scenario.copy_source("count_dumps.py"), 0], 100)
    actual = format_outcome(run, status, run.read_lines())
    return actual == "status 0, ['0']", "status 0, ['0']", actual


run_scenario(check_listing)
