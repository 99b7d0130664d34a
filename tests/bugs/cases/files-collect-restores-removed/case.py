"""Bug: `reprise collect` undoes what the program has done to its outputs.

Trigger: `--output-location local`. `main` removes old restart files, and appends a line to the output `report.txt`.
The files are right after the run; then `reprise collect`. The control uses `shared`.
"""


from harness.processes import ScenarioError
from harness.runs import LocalRun, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.trees import describe_difference
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("program.cpp")]
    _, expected_files = scenario.run_reference(command, is_sequential=True)
    run = LocalRun(scenario)
    status = run.run_to_end(
        ["--nodes", "3", "--output-location", "shared" if scenario.is_control else "local"], command
    )
    if status != 0 or run.read_files() != expected_files:
        raise ScenarioError("the run before collect gave " + format_outcome(run, status, "other files"))
    status = run.run_subcommand("collect").status
    files = run.read_files()
    got = f"status {status}, {describe_difference(expected_files, files)}"
    return files == expected_files, f"the {len(expected_files)} files of --sequential after reprise collect", got


run_scenario(check_scenario)
