"""Bug: Ctrl-C during the first second of `--resume-from` makes the newest checkpoint impossible to resume (status 1).

Trigger: `main` reads an output every 5 steps. A run is stopped after step 22. A `--resume-from step-10` is interrupted
before its first commit, so step 20 remains the newest checkpoint, and `--resume` follows. The control omits it.
"""

from harness.branching import Model
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

ARGUMENTS = "steps=27 name=10 latest=4 read=5"


def check_resume(scenario: Scenario) -> Verdict:
    model = Model(scenario)
    case = scenario.create_directory("case")
    expected_line = model.run_reference(ARGUMENTS)[0][-1]
    model.interrupt_run(case, "", ARGUMENTS, 22)
    if not scenario.is_control:
        model.interrupt_run(case, "--resume-from step-10", ARGUMENTS, 13)
    newest_name = scenario.list_checkpoints(case / "run")[0]["name"]
    resumed = model.start_run(case, "--resume", ARGUMENTS).wait_for_exit()
    is_correct = resumed.status == 0 and resumed.output.splitlines()[-1] == expected_line
    return is_correct, expected_line, f"from {newest_name}: {resumed.describe_result()}"


run_scenario(check_resume)
