"""Bug: A backup of a running case resumed with an earlier version of an output that the program never reads.

Trigger: the backup has copied out/latest.txt before the run replaced it, and all else later. The control does not.
"""

from pathlib import Path

from harness.branching import Model
from harness.processes import run_checked
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

ARGUMENTS = "steps=29 name=10 latest=10"


def check_backup(scenario: Scenario) -> Verdict:
    model = Model(scenario)
    expected = model.run_reference(ARGUMENTS)[1]["out/latest.txt"]
    case = scenario.create_directory("case")
    model.interrupt_run(case, "", ARGUMENTS, 12)
    run_checked("cp", "-a", case / "out/latest.txt", "early.txt")
    model.interrupt_run(case, "--resume", ARGUMENTS, 22)
    run_checked("cp", "-a", case, "backup")
    if not scenario.is_control:
        run_checked("cp", "-a", "early.txt", "backup/out/latest.txt")
    resumed = model.start_run(scenario.directory / "backup", "--resume", ARGUMENTS).wait_for_exit()
    is_exact = resumed.status == 0 and Path("backup/out/latest.txt").read_bytes() == expected
    is_refused = resumed.status == 1 and "out/latest.txt" in resumed.error and not scenario.is_control
    return is_exact or is_refused, "the last version, or a refusal", resumed.describe_result()


run_scenario(check_backup)
