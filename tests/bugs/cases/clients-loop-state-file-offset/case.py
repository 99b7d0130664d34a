"""Bug: With loop state, a recovery reads a forcing file again from its first record, and the run ends with status 0.

Trigger: `wind.txt` is opened before the loop with `action='read'`, as docs/files.md advises for loop state, and the
loop reads one record every 500 steps. All its variables are registered. A program is killed after a checkpoint
(`--resume` takes the same path).
"""


from harness.processes import ScenarioError
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_recovery(scenario: Scenario) -> Verdict:
    command = [
        scenario.build_program("wind_forcing.f90", "-O2", "-g"),
        "no-loop-state" if scenario.is_control else "loop-state",
    ]
    directory = scenario.create_directory("work")
    (directory / "wind.txt").write_text("".join(f"{record}\n" for record in range(1, 11)))
    process = scenario.start_run("--nodes 2 --spares 1 --workers 1 --checkpoint-interval 0", command, directory)
    scenario.wait_for_checkpoint(directory / "run")
    scenario.signal_program(directory / "run", 1)
    actual = process.wait_for_exit(60)
    if scenario.query_status(directory / "run").get("epoch", 0) < 2:
        raise ScenarioError(f"the run did not recover: {actual.describe_result()}")
    return actual.result == (0, "momentum 27500.0\n"), "status 0, 'momentum 27500.0'", actual.describe_result()


run_scenario(check_recovery)
