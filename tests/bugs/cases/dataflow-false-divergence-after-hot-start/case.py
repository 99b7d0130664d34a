"""Bug: Promises: B3, F1, F15, F24 (loop state gives identical results), B7 and T4 (all nodes find the same
boundaries); a false T5 error.

Trigger: default settings and ONE ordinary fault. A program calls `load_fields` at its start, registers loop state,
and calls `save_fields`

--control does the same without load_fields.
"""


from harness.processes import require
from harness.rejoin import check_rejoin
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

STEP_COUNT = 2500


def check_hot_start(scenario: Scenario) -> Verdict:
    program = scenario.build_program("hot_start.cpp", "-O2")
    require(
        scenario.complete_run("", [program, "prepare"], scenario.directory).status == 0,
        "the initial store was not saved",
    )
    command = [program, "cold" if scenario.is_control else "hot", STEP_COUNT]
    return check_rejoin(scenario, command, f"level {STEP_COUNT}\n", 15000)


run_scenario(check_hot_start)
