"""Bug: A resumed `cp -al` copy changes the result of its original (wrong answer, status 0).

Trigger: `cp -al` copies a stopped case, whose program later reads and rewrites counter.txt. The copy is resumed to its
end, and then the original. The control uses `cp -a`.
"""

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
    model.complete_run(scenario.directory / "copy", "--resume", ARGUMENTS)
    resumed = model.start_run(case, "--resume", ARGUMENTS).wait_for_exit()
    lines = resumed.output.splitlines()
    return (resumed.status, lines) == (0, expected_lines), expected_lines, f"status {resumed.status}, {lines}"


run_scenario(check_copy)
