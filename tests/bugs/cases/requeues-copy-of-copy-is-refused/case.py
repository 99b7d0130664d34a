"""Bug: A copy of a resumed copy is refused because of a file in the case from which it was copied.

Trigger: the program runs in CASE/work and increments ../counter.txt. Case a is stopped and copied to b, which is
resumed, stopped and copied to c. The control resumes b instead of c.
"""

from harness.branching import Model
from harness.processes import run_checked
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict, select_outcome

ARGUMENTS = "steps=40 name=10 counter=3 parent=1"


def check_copies(scenario: Scenario) -> Verdict:
    model = Model(scenario)
    for name in ("a", "expected"):
        (scenario.create_directory(f"{name}/work").parent / "counter.txt").write_text("5\n")
    expected = model.complete_run(scenario.directory / "expected/work", "", ARGUMENTS)
    model.interrupt_run(scenario.directory / "a/work", "", ARGUMENTS, 17)
    run_checked("cp", "-a", "a", "b")
    model.interrupt_run(scenario.directory / "b/work", "--resume", ARGUMENTS, 27)
    run_checked("cp", "-a", "b", "c")
    directory = scenario.directory / ("b/work" if scenario.is_control else "c/work")
    resumed = model.start_run(directory, "--resume", ARGUMENTS).wait_for_exit()
    outcome = select_outcome(resumed.result == expected.result, resumed.status == 1)
    return outcome, expected.describe_result(), resumed.describe_result()


run_scenario(check_copies)
