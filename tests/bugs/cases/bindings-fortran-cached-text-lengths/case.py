"""Bug: `reprise_get_cached` gives an input the length of another text, or a quarter of its own.

Trigger: texts of the kind 4, absent, deallocated or empty texts, and integers among them. The control passes variables.
"""

from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

CONTROL_LENGTHS = {"text,7,text": "6 1 6"}
LENGTHS_BY_INPUTS = {
    "wide,wide(2:4),wide//wide": "24 12 48",
    "text(2:2),text(1:4),7": "1 4 1",
    "4_'abc',text,7": "12 6 1",
    "suffix,text(2:3),'abc'": "0 2 3",
    "deallocated,text,7": "0 6 1",
    "'',7,text": "0 1 6",
    "1_1,suffix,text": "1 0 6",
}


def check_lengths(scenario: Scenario) -> Verdict:
    expected = CONTROL_LENGTHS if scenario.is_control else LENGTHS_BY_INPUTS
    (scenario.directory / "calls.inc").write_text("".join(
        f"object = reprise_get_cached({tile}, print_lengths, keep_object, {inputs})\n"
        for tile, inputs in enumerate(expected, 1)))
    program = scenario.build_program("model.f90", f"-I{scenario.directory}")
    actual = scenario.complete_run("--nodes 1 --workers 1", [program], scenario.create_directory("work"))
    expected_output = "".join(f"{lengths}\n" for lengths in expected.values())
    return actual.result == (0, expected_output), expected_output, actual.describe_result()


run_scenario(check_lengths)
