"""Bug: A resume of a moved working directory deletes the rows of another file in its new parent.

Trigger: the program runs in first/member and appends to ../log.txt. After Ctrl-C, only `member` is moved to `second`,
whose log.txt has rows of other members. The control moves it before the run.
"""

from harness.branching import Model
from harness.scenario import Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict

ARGUMENTS = "steps=20 name=10 log=1 parent=1"
OTHER_ROWS = "row of another member\n" * 3


def check_move(scenario: Scenario) -> Verdict:
    model = Model(scenario)
    log_path = scenario.create_directory("second") / "log.txt"
    log_path.write_text(OTHER_ROWS)
    member = scenario.create_directory("second/member" if scenario.is_control else "first/member")
    model.interrupt_run(member, "", ARGUMENTS, 12)
    member = member.rename(log_path.parent / "member")
    resumed = model.start_run(member, "--resume", ARGUMENTS).wait_for_exit()
    row_count = read_text(log_path).count("another member")
    actual = f"{row_count} such rows, {resumed.describe_result()}"
    return row_count == 3, "the 3 rows of the other member in second/log.txt", actual


run_scenario(check_move)
