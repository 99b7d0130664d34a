"""Bug: A backup without times resumes with an earlier version of an output than its checkpoint has. The status is 0.

Trigger: `cp -r` copies a case whose program removes its earlier outputs. That copy must resume. A second one gets
out/latest.txt of an earlier step, and must be refused. So must a copy that lacks a delivered output.

Control: The copies are exact.
"""

from harness.branching import Model
from harness.processes import run_checked
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

ARGUMENTS = "steps=14 name=10 file=1 remove=1 latest=5"


def check_delivered_outputs(scenario: Scenario, model: Model) -> Verdict:
    case, copy = scenario.create_directory("delivered"), scenario.directory / "incomplete"
    model.complete_run(case, "--output-location coordinator", "steps=2 file=1")
    run_checked("cp", "-r", case, copy)
    if not scenario.is_control:
        (copy / "out/step-2.txt").unlink()
    result = model.start_run(copy, "--output-location coordinator --resume", "steps=2 file=1").wait_for_exit(60)
    is_refused = result.status == 1 and "the checkpoint includes the output out/step-2.txt" in result.error
    return result.status == 0 if scenario.is_control else is_refused, "only exact copies resume", result.error[-200:]


def check_copies(scenario: Scenario) -> Verdict:
    model = Model(scenario)
    case = scenario.create_directory("case")
    model.interrupt_run(case, "", ARGUMENTS, 12)
    copies = [scenario.directory / name for name in ("exact", "mixed")]
    for copy in copies:
        run_checked("cp", "-r", case, copy)
    if not scenario.is_control:
        (copies[1] / "out/latest.txt").write_text("step 5 sum 0\n")
    exact, mixed = [model.start_run(copy, "--resume", ARGUMENTS).wait_for_exit(60) for copy in copies]
    is_refused = mixed.status == 1 and "the checkpoint includes the output out/latest.txt" in mixed.error
    is_correct = exact.status == 0 and (mixed.status == 0 if scenario.is_control else is_refused)
    if not is_correct:
        return False, "only the exact copy resumes", f"{exact.describe_result()}; {mixed.describe_result()}"
    return check_delivered_outputs(scenario, model)


run_scenario(check_copies)
