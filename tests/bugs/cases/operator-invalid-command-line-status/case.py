"""Bug: Some invalid command lines exit with 1, the status of a failed run, instead of 2.

Trigger: `--option` with an unknown name or an invalid value; `--resume` without `--run-directory`.
"""


from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def run_steps(scenario: Scenario) -> Verdict:
    scenario.enter_directory("case")
    option_lists = (
        [["--nodes", "0"]]
        if scenario.is_control
        else [["--option", "unknown_name=1"], ["--option", "window_size=x"], ["--resume"]]
    )
    statuses = [scenario.run_reprise("run", *options, "--", "true").status for options in option_lists]
    return set(statuses) == {2}, f"status 2 for each of {option_lists}", f"the statuses {statuses}"


run_scenario(run_steps)
