"""Bug: `--resume-from` a final checkpoint ends with status 0 before it has committed that checkpoint, so `final` and
`reprise export` still give the state of the other branch.

Trigger: a run finishes, a second branch finishes, and `--resume-from` returns to the final checkpoint of the first.
The control returns to the named checkpoint after the same last step.
"""

from harness.branching import Model
from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

FIRST_BRANCH = "steps=30 name=10 latest=1"
SECOND_BRANCH = "steps=20 name=10 latest=1 fork=10 forcing=5"
OPTIONS = "--nodes 1 --workers 1"


def check_return(scenario: Scenario) -> Verdict:
    model = Model(scenario)
    case = scenario.create_directory("case")

    def complete_run(options: str, arguments: str) -> None:
        process = scenario.complete_run(f"{OPTIONS} {options}", model.format_command(arguments), case)
        require(process.status == 0, f"the run with '{options}' failed: {process.describe_result()}")

    def export_state() -> bytes:
        path = scenario.create_unique_path("export")
        require(scenario.run_reprise("export", "--run-directory", case / "run", path).status == 0, "export failed")
        return (path / "state/0").read_bytes()

    complete_run("", FIRST_BRANCH)
    expected_state = export_state()
    position = scenario.list_checkpoints(case / "run")[0]["position"]
    complete_run("--resume-from step-10", SECOND_BRANCH)
    complete_run(f"--resume-from {'step-30' if scenario.is_control else f'task-{position}'}", FIRST_BRANCH)
    is_state_equal = export_state() == expected_state
    newest_position = scenario.list_checkpoints(case / "run")[0]["position"]
    actual = f"{'an equal' if is_state_equal else 'another'} state, at task {newest_position}"
    return is_state_equal, f"an equal state, at task {position}", actual


run_scenario(check_return)
