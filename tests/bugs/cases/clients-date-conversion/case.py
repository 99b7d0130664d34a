"""Bug: `write` changes dates that the dtype cannot hold, instead of refusing them.

Trigger: the year 2300 for `datetime64[ns]`; a `datetime.datetime`, `pandas.Timestamp` or text with a finer unit
than the field's.
"""


from harness.processes import ScenarioError
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_dates(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("release_dates.py"), "exact" if scenario.is_control else "inexact"]
    actual = scenario.complete_run("--nodes 2 --workers 1", command, scenario.create_directory("work"))
    if actual.status != 0:
        raise ScenarioError(actual.describe_result())
    return (
        actual.output.strip() == "",
        "each date to be stored exactly or refused",
        "; ".join(actual.output.splitlines()) or "that",
    )


run_scenario(check_dates)
