"""Bug: `reprise collect` puts the outputs into the wrong directory, over the user's files (status 0).

Trigger: no fault. The program changes its directory before it creates the Runtime, as `cd member && ./model` does,
under `--output-location local`. The control does not change its directory.
"""

from harness.branching import Model, select_files
from harness.scenario import Scenario, run_scenario
from harness.trees import describe_difference, read_tree, write_tree
from harness.verdict import Verdict


def check_collect(scenario: Scenario) -> Verdict:
    model = Model(scenario)
    arguments = f"steps=10 file=5 store=10 chdir={0 if scenario.is_control else 1}"
    user_files = {"out/step-5.txt": "the result of another run\n"}
    _, expected_files = scenario.run_reference(model.format_command(arguments), user_files)
    case = scenario.create_directory("case")
    write_tree(case, user_files)
    model.complete_run(case, "--output-location local", arguments)
    collect = scenario.run_reprise("collect", "--run-directory", "run", cwd=case)
    files = select_files(read_tree(case))
    actual = f"status {collect.status}, {describe_difference(expected_files, files)}"
    return collect.status == 0 and files == expected_files, "status 0, equal files", actual


run_scenario(check_collect)
