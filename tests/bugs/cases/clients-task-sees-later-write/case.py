"""Bug: A task reads what `main` writes through an open descriptor after the task's launch.

Trigger: `main` keeps `flux.txt` open, and in each step rewinds, writes, flushes and launches tasks that read the
file.

Control: `main` closes the file and opens it again in each step.
"""


from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_coupling(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("coupler.f90", "-O2", "-g"), "reopen" if scenario.is_control else "rewind"]
    expected = scenario.run_sequential(command, scenario.create_directory("sequential"))
    actual = scenario.complete_run("--nodes 2 --workers 1", command, scenario.create_directory("parallel"))
    return actual.result == expected.result, expected.describe_result(), actual.describe_result()


run_scenario(check_coupling)
