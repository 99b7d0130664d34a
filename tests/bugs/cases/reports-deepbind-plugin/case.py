"""Bug: reports-deepbind-plugin.

Trigger: the program loads a plugin with `RTLD_DEEPBIND`, and the plugin appends to a log with `fopen`. The control
omits the flag.
"""


from harness.comparison import compare_results, run_program, run_reference_program
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Outcome, Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    plugin = scenario.build_program("plugin.c", "-shared", "-fPIC", output="plugin.so", is_linked_with_reprise=False)
    command = [PYTHON, scenario.find_source("program.py"), "control" if scenario.is_control else "trigger", plugin]
    expected = run_reference_program(scenario, command)
    actual = run_program(scenario, command, "--nodes 3")
    if actual.status == 1 and "RTLD_DEEPBIND" in actual.error and not scenario.is_control:
        return Outcome.STOPS, "the files of the reference run", "a refusal that names RTLD_DEEPBIND"
    return compare_results(expected, actual)


run_scenario(check_scenario)
