"""Bug: A literal, an expression or a substring as an input of `reprise_get_cached` has another length.

The control passes whole variables.
"""

from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_inputs(scenario: Scenario) -> Verdict:
    inputs = "word,7,word,word" if scenario.is_control else "'tide',7,trim(label(3:)),label(3:6)"
    program = scenario.build_program("model.f90", "-cpp", f"-DINPUTS={inputs}")
    result = scenario.complete_run("--nodes 1 --workers 1", [program], scenario.create_directory("work"))
    return result.result == (0, "tide\n" * 3), "tide, three times", result.describe_result()


run_scenario(check_inputs)
