"""Bug: An extended run stops when `main` reads an output of the finished run (status 1, with a false cause).

Trigger: no fault. The run directory is on another file system than the working directory. A finished run is extended,
and reads out/latest.txt before it declares another output. The control has both on one file system.
"""

from harness.branching import Model
from harness.processes import run_checked
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

COMMON = "name=10 latest=10 read=15"


def check_extension(scenario: Scenario) -> Verdict:
    model = Model(scenario)
    case = scenario.create_directory("case")
    if not scenario.is_control:
        run_checked("mount", "-t", "tmpfs", "-o", "size=600m", "tmpfs", scenario.create_directory("case/run"))
    model.complete_run(case, "", f"{COMMON} steps=10")
    expected_lines, _ = model.run_reference(f"{COMMON} steps=17")
    resumed = model.start_run(case, "--resume", f"{COMMON} steps=17").wait_for_exit()
    return (
        (resumed.status, resumed.output.splitlines()) == (0, expected_lines),
        expected_lines,
        resumed.describe_result(),
    )


run_scenario(check_extension)
