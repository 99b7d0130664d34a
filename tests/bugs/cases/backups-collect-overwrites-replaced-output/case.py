"""Bug: A later `reprise collect` overwrites the content that an earlier one has kept in `replaced-outputs/`.

Trigger: a stopped `coordinator` run is collected twice, and each collection replaces other content at one path.
In the control, the run is resumed and stopped between the two, so the epoch differs.
"""

from harness.branching import Model
from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.trees import read_tree
from harness.verdict import Verdict

ARGUMENTS = "steps=30 name=10 latest=1"
OPTIONS = "--output-location coordinator --checkpoint-interval 0"


def check_collect(scenario: Scenario) -> Verdict:
    model = Model(scenario)
    case = scenario.create_directory("case")
    contents = [b"first file of the user\n", b"second file of the user\n"]
    model.interrupt_run(case, OPTIONS, ARGUMENTS, 10)
    for content in contents:
        if scenario.is_control and content == contents[1]:
            model.interrupt_run(case, f"{OPTIONS} --resume", ARGUMENTS, 20)
        (case / "out").mkdir(exist_ok=True)
        (case / "out/latest.txt").write_bytes(content)
        require(scenario.run_reprise("collect", "--run-directory", "run", cwd=case).status == 0, "collect failed")
        # It leaves the path alone if the run has delivered that output before the checkpoint.
        if (case / "out/latest.txt").read_bytes() == content:
            (case / "out/latest.txt").rename(case / f"unreplaced-{contents.index(content)}.txt")
    existing_contents = list(read_tree(case).values())
    lost_contents = [content for content in contents if content not in existing_contents]
    return not lost_contents, "both files in the case", f"lost: {lost_contents}"


run_scenario(check_collect)
