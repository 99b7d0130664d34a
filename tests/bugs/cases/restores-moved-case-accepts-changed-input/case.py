"""Bug: In a moved or copied case, `--resume` accepts a changed input outside the working directory (wrong answer).

Trigger: the program runs in case/work and reads ../out/latest.txt, here an input, every 5 steps. After Ctrl-C the
whole case is moved, the input is edited, and the run is resumed. The control does not move the case.
"""

from harness.branching import Model
from harness.scenario import Scenario, run_scenario
from harness.trees import write_tree
from harness.verdict import Verdict

ARGUMENTS = "steps=20 name=10 read=5 parent=1"


def check_move(scenario: Scenario) -> Verdict:
    model = Model(scenario)
    case = scenario.create_directory("case/work").parent
    write_tree(case, {"out/latest.txt": "value 100\n"})
    model.interrupt_run(case / "work", "", ARGUMENTS, 12)
    if not scenario.is_control:
        case = case.rename(scenario.directory / "moved-case")
    write_tree(case, {"out/latest.txt": "value 777\n"})
    resumed = model.start_run(case / "work", "--resume", ARGUMENTS).wait_for_exit()
    is_refused = resumed.status == 1 and "latest.txt has changed" in resumed.error
    return is_refused, "a refusal that names the input", resumed.describe_result()


run_scenario(check_move)
