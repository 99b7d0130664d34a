"""Guards the fix of restores-live-backup-lacks-outputs: a resume must accept outputs that are missing on purpose.

Trigger: the user removes the newest output and copies the case with `tar`, which rounds times; or copies only the run
directory, into a case with an older `out`; or has an inconsistent backup, and passes an option that the refusal names.
"""

import shutil

from harness.branching import Model
from harness.processes import run_checked
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

ARGUMENTS = "steps=30 name=10 file=5"


def check_resumes(scenario: Scenario) -> Verdict:
    model = Model(scenario)
    case = scenario.create_directory("case")
    scenario.create_directory("unrelated/out")
    model.interrupt_run(case, "", ARGUMENTS, 12)
    for name in ("earlier", "accepted"):
        run_checked("cp", "-a", case / "out", scenario.create_directory(name))
    model.interrupt_run(case, "--resume", ARGUMENTS, 22)
    for name in ("unrelated", "earlier", "accepted"):
        run_checked("cp", "-a", case / "run", name)
    if not scenario.is_control:
        (case / "out/step-20.txt").unlink()
    run_checked("tar", "-cf", "case.tar", "case")
    shutil.rmtree(case)
    run_checked("tar", "-xf", "case.tar")
    options = {
        "case": "--resume",
        "unrelated": "--resume",
        "earlier": "--resume-from step-10",
        "accepted": "--resume --accept-changed-program",
    }
    processes = [model.start_run(scenario.directory / name, option, ARGUMENTS) for name, option in options.items()]
    errors = [process.describe_result() for process in processes if process.wait_for_exit(60).status != 0]
    return not errors, "status 0 for each", errors


run_scenario(check_resumes)
