"""Bug: The checkpoints of a finished run lose their outputs when it is extended (wrong file, status 0).

Trigger: no fault. The run directory is on another file system than the working directory. A finished run is extended,
which overwrites a store, and is then resumed from the first run's checkpoint. The
control has both directories on one file system.
"""

from harness.branching import Model, select_files
from harness.processes import run_checked
from harness.scenario import Scenario, run_scenario
from harness.trees import describe_difference, read_tree
from harness.verdict import Verdict

COMMON = "name=10 latest=10 store=10"


def check_extension(scenario: Scenario) -> Verdict:
    model = Model(scenario)
    case = scenario.create_directory("case")
    if not scenario.is_control:
        run_checked("mount", "-t", "tmpfs", "-o", "size=600m", "tmpfs", scenario.create_directory("case/run"))
    model.complete_run(case, "", f"{COMMON} steps=10")
    model.complete_run(case, "--resume", f"{COMMON} steps=20")
    _, expected_files = model.run_reference(f"{COMMON} steps=17")
    resumed = model.start_run(case, "--resume-from step-10", f"{COMMON} steps=17").wait_for_exit()
    files = select_files(read_tree(case))
    actual = f"status {resumed.status}, {describe_difference(expected_files, files)}"
    return resumed.status == 0 and files == expected_files, "status 0, equal files", actual


run_scenario(check_extension)
