"""Bug: A moved or copied case repeats the rows of a log outside its working directory (wrong file, status 0).

Trigger: the program runs in case/work and appends to ../log.txt. After Ctrl-C, the whole case is moved or copied, and
resumed there. The control resumes it in place.
"""

from harness.branching import Model
from harness.scenario import Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict

ARGUMENTS = "steps=20 name=10 log=1"


def check_move(scenario: Scenario) -> Verdict:
    model = Model(scenario)
    expected_rows = model.run_reference(ARGUMENTS)[1]["log.txt"].decode().splitlines()
    case = scenario.create_directory("case/work").parent
    model.interrupt_run(case / "work", "", f"{ARGUMENTS} parent=1", 12)
    if not scenario.is_control:
        case = case.rename(scenario.directory / "moved-case")
    resumed = model.start_run(case / "work", "--resume", f"{ARGUMENTS} parent=1").wait_for_exit()
    rows = read_text(case / "log.txt").splitlines()
    actual = f"status {resumed.status}, rows of the steps {[int(row.split()[1]) for row in rows]}"
    return resumed.status == 0 and rows == expected_rows, "status 0, one row for each of the 20 steps", actual


run_scenario(check_move)
