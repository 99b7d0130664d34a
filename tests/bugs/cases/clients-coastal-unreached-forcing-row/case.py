"""Bug: `coastal --resume` refuses a change to a forcing row that the run has not reached.

Trigger: 100 steps, an edit of the last row (16.5 h), then `--resume --steps 200`. It confirms contradiction C10 on
the real system.
"""


from harness.processes import ScenarioError
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def write_forcing(directory, last_wind):
    rows = [f"{600 * row},{0.01 * row:.2f},5,{last_wind if row == 99 else 1}\n" for row in range(100)]
    (directory / "forcing.csv").write_text("time,elevation,wind_x,wind_y\n" + "".join(rows))


def check_resume(scenario: Scenario) -> Verdict:
    directory = scenario.create_directory("work")
    command = [scenario.prefix / "bin/coastal", "--forcing", "forcing.csv", "--steps"]
    write_forcing(directory, 1)
    first = scenario.complete_run("--nodes 2 --workers 1", [*command, "100"], directory)
    if first.status != 0:
        raise ScenarioError(first.describe_result())
    write_forcing(directory, 1 if scenario.is_control else 2)  # The row of 59,400 s, which neither run reaches.
    actual = scenario.complete_run("--nodes 2 --workers 1 --resume", [*command, "200"], directory)
    return actual.status == 0, "status 0", "status 0" if actual.status == 0 else actual.describe_result()


run_scenario(check_resume)
