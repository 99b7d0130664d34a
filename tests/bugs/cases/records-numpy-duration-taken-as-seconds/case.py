"""Bug: Python takes a `timedelta64[ns]` or `datetime64[ns]` as its count of nanoseconds, so a record's time is 1e9
times too large.

Promise: L8 (dates are refused where a number is expected). With the units `h` or `s`, the same value is refused.
Trigger: The `time` of `append_fields` or `load_forcing`, or the `duration` of `add_to_mean`, is a difference of
xarray's dates. The status is 0. The control passes seconds.
Cause: The bindings convert these arguments with `__float__`, which NumPy provides for nanoseconds.
"""

from harness.runs import LocalRun, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_time(scenario: Scenario) -> Verdict:
    run = LocalRun(scenario)
    mode = "seconds" if scenario.is_control else "numpy"
    status = run.run_to_end(["--nodes", 2], [PYTHON, scenario.copy_source("model.py"), mode])
    accepted_lines = [["3600.0"]] if scenario.is_control else [["3600.0"], ["refused"]]
    lines = run.read_lines()
    return status == 0 and lines in accepted_lines, f"one of {accepted_lines}", format_outcome(run, status, lines)


run_scenario(check_time)
