"""Bug: `reprise_launch` refuses strided sections of a plain array as "a part of each element of an array".

Trigger: an ASSOCIATE name for a row, or a section of a row with one element. The control passes the whole row.
"""

from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_sections(scenario: Scenario) -> Verdict:
    program = scenario.build_program("model.f90", "-g")
    sums = {"section": 15} if scenario.is_control else {"associate": 15, "one-column": 2, "one-element": 5}
    failures = []
    for form, expected in sums.items():
        result = scenario.complete_run("--nodes 1 --workers 1", [program, form], scenario.create_directory(form))
        if result.status != 0 or result.output != f"{expected}\n":
            failures.append(f"{form}: {result.describe_result()}")
    return not failures, "status 0 and the sums", failures or "status 0 and the sums"


run_scenario(check_sections)
