"""Bug: `load_forcing` gives the values of a file's first version after `main` has written the file again. The status is
0.

Promises: H8, F6, B1.
Trigger: `main` writes `wind.nc` for each member of an ensemble, and then calls `load_forcing`. No fault is needed, and
`--sequential` is wrong too. After a recovery the later members get other wrong values. The control has a name for each
member.
Cause: `get_tile_forcing` caches the series and its records for the life of the process, by the text of the pattern
alone.
"""

from harness.runs import LocalRun, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict, select_outcome


def check_members(scenario: Scenario) -> Verdict:
    run = LocalRun(scenario)
    name_format = "wind-{}.nc" if scenario.is_control else "wind.nc"
    status = run.run_to_end(["--nodes", 2], [PYTHON, scenario.copy_source("model.py"), name_format])
    expected_lines = [f"member {member} has the wind {10.0 * member}" for member in (1, 2, 3)]
    lines = run.read_lines()
    is_stopped = status == 1 and lines == expected_lines[: len(lines)]
    # A stop that names the changed file gives no wrong answer, and F2 permits it.
    is_exact = (status == 0 and lines == expected_lines) or (is_stopped and "wind.nc" in run.launcher.error)
    return select_outcome(is_exact, is_stopped), expected_lines, format_outcome(run, status, lines)


run_scenario(check_members)
