"""Bug: `print *, reprise_compute_checksum()` hangs for ever if a pending task prints.

Trigger: a blocking call in the output list of `print`, as in examples/history/history.f90:71, while an unfinished
task has a `print`.
"""


from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_print(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("thin_layer.f90", "-O2", "-g"), "separate" if scenario.is_control else "inline"]
    expected = scenario.run_sequential(command, scenario.create_directory("sequential"))
    actual = scenario.complete_run("--nodes 4 --workers 1", command, scenario.create_directory("parallel"), 25)
    return actual.result == expected.result, expected.describe_result(), actual.describe_result()


run_scenario(check_print)
