"""Bug: A later `reprise collect` overwrites the content that an earlier one has kept in `replaced-outputs/`.

Trigger: a stopped `coordinator` run is collected twice, and each collection replaces other content at one path.
In the control, the run is resumed and stopped between the two, so the epoch differs.
"""

from pathlib import Path

from harness.branching import Model
from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.trees import read_tree
from harness.verdict import Verdict

ARGUMENTS = "steps=30 name=10 latest=1"
OPTIONS = "--output-location coordinator --checkpoint-interval 0"
CONTENTS = [b"first file of the user\n", b"second file of the user\n"]


def collect_twice(scenario: Scenario, model: Model, case: Path) -> bool:
    """Returns False if the run has delivered the output before its checkpoint, so that `collect` replaces nothing."""
    model.interrupt_run(case, OPTIONS, ARGUMENTS, 10)
    for content in CONTENTS:
        if scenario.is_control and content == CONTENTS[1]:
            model.interrupt_run(case, f"{OPTIONS} --resume", ARGUMENTS, 20)
        (case / "out").mkdir(exist_ok=True)
        (case / "out/latest.txt").write_bytes(content)
        require(scenario.run_reprise("collect", "--run-directory", "run", cwd=case).status == 0, "collect failed")
        if (case / "out/latest.txt").read_bytes() == content:
            return False
    return True


def check_collect(scenario: Scenario) -> Verdict:
    model = Model(scenario)
    for index in range(10):
        case = scenario.create_directory(f"case-{index}")
        if collect_twice(scenario, model, case):
            lost_contents = [content for content in CONTENTS if content not in read_tree(case).values()]
            return not lost_contents, "both files in the case", f"lost: {lost_contents}"
    return False, "a run whose output `collect` replaces twice", "none in 10 runs"


run_scenario(check_collect)
