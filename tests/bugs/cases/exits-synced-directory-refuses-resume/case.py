"""Bug: `--resume` refuses a stopped run as a backup, after a copy of inputs has set the time of its directory.

Trigger: no fault and no backup. The user removes the newest output, and then copies the template of the case again
with `cp -a`, which gives out/ the template's time, as `rsync -a` and `tar -x` do. The control omits that copy.
"""

from harness.branching import Model
from harness.processes import run_checked
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict, select_outcome

ARGUMENTS = "steps=30 name=10 file=5"


def check_resume(scenario: Scenario) -> Verdict:
    scenario.create_directory("template/out")
    model = Model(scenario)
    expected_lines, _ = model.run_reference(ARGUMENTS)
    case = scenario.directory / "case"
    run_checked("cp", "-a", "template/.", case)
    model.interrupt_run(case, "", ARGUMENTS, 22)
    (case / "out/step-20.txt").unlink()
    if not scenario.is_control:
        run_checked("cp", "-a", "template/.", case)
    resumed = model.start_run(case, "--resume", ARGUMENTS).wait_for_exit(60)
    is_exact = resumed.status == 0 and resumed.output.splitlines() == expected_lines
    return select_outcome(is_exact, resumed.status == 1), expected_lines, resumed.describe_result()


run_scenario(check_resume)
