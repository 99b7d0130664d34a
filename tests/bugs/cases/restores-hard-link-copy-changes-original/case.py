"""Bug: A resumed `cp -al` copy changes the result of its original (wrong answer, status 0).

Trigger: `cp -al` copies a stopped case, whose program later reads and rewrites counter.txt. The resume of the copy
must stop at that write. It is then removed, and the original is resumed. The control uses `cp -a`.
"""

import shutil

from harness.branching import Model
from harness.processes import run_checked
from harness.scenario import Scenario, run_scenario
from harness.trees import write_tree
from harness.verdict import Verdict

ARGUMENTS = "steps=20 name=10 counter=15"
FILES = {"counter.txt": "5\n"}


def check_copy(scenario: Scenario) -> Verdict:
    model = Model(scenario)
    expected_lines, _ = scenario.run_reference(model.format_command(ARGUMENTS), FILES)
    case = scenario.create_directory("case")
    write_tree(case, FILES)
    model.interrupt_run(case, "", ARGUMENTS, 12)
    run_checked("cp", "-a" if scenario.is_control else "-al", "case", "copy")
    copy = model.start_run(scenario.directory / "copy", "--resume", ARGUMENTS).wait_for_exit()
    expected_result = (0, False) if scenario.is_control else (1, True)
    if (copy.status, "counter.txt, which has another hard link" in copy.error) != expected_result:
        return False, f"status {expected_result[0]} for the copy", copy.describe_result()
    shutil.rmtree(scenario.directory / "copy")
    resumed = model.start_run(case, "--resume", ARGUMENTS).wait_for_exit()
    lines = resumed.output.splitlines()
    return (resumed.status, lines) == (0, expected_lines), expected_lines, f"status {resumed.status}, {lines}"


run_scenario(check_copy)
