"""Bug: Promises: B3, F1, F15 (a returning node joins without a restart), B7 and T4 (boundaries are a pure function of
the stream); a false T5 error.

Trigger: default settings and ONE ordinary fault. The set-up has created and destroyed a field whose elements are
larger than those of every live

--control does the same, but the set-up's temporary field has 8-byte elements.
"""


from harness.rejoin import check_rejoin
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

STEP_COUNT = 9000


def check_wide_field(scenario: Scenario) -> Verdict:
    command = [
        scenario.build_program("moving_probe.cpp", "-O2"),
        STEP_COUNT,
        "narrow" if scenario.is_control else "wide",
    ]
    return check_rejoin(scenario, command, f"total {20000 * STEP_COUNT}, steps {STEP_COUNT}\n")


run_scenario(check_wide_field)
