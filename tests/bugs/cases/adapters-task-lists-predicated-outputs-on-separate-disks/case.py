"""Bug: On several machines, a task lists the outputs of skipped launches. The status is 0.

Trigger: Launches are skipped or run around a checkpoint, and a task is still running when a later one writes the path.
Under `local`, the listing must stop the run.

Control: The machines share the working directory, and the location is `coordinator`.
"""

from harness.runs import Cluster, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

FIRST_OPERATIONS = (
    "skip a,out-if b,out c,skip c,write d,skip d,tile-count 3 0,out e,tile-count 3 200000,out-if a,skip e,"
    "tile-count 3 0,rm a,skip a,mv b f,skip g,checkpoint base,tile-count 3 0,out g"
)
BRANCH_OPERATIONS = FIRST_OPERATIONS.replace("out g", "skip h,tile-count 0 0,tile-count 3 0")


def check_listings(scenario: Scenario) -> Verdict:
    program = scenario.build_program("file_operations.cpp")
    run = Cluster(scenario, 2, is_working_directory_shared=scenario.is_control)
    options = ["--placement", "static", "--output-location", "coordinator"]
    for operations, resume_options in [(FIRST_OPERATIONS, []), (BRANCH_OPERATIONS, ["--resume-from", "base"])]:
        command = [program, 0, *operations.split(",")]
        expected_lines = run.read_lines() + scenario.run_reference(command, is_sequential=True)[0]
        status = run.run_to_end([*options, *resume_options], command)
        if (status, run.read_lines()) != (0, expected_lines):
            return False, expected_lines, format_outcome(run, status, run.read_lines())
    if scenario.is_control:
        return True, expected_lines, run.read_lines()
    run = Cluster(scenario, 2, network=run.network)
    status = run.run_to_end(["--output-location", "local"], [program, 0, "skip a", "tile-count 3 0"])
    is_refused = status == 1 and "a task lists the directory of a, whose predicated launch" in run.read_error()
    return is_refused, "exact listings, and a stop under local", format_outcome(run, status, run.read_lines())


run_scenario(check_listings)
