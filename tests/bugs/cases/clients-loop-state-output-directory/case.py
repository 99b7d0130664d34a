"""Bug: With loop state, a recovery fails because the run's own output directory "has changed".

Trigger: the loop lists or tests `output/` (`glob`, `isdir`) before the first output task has made Reprise create
it.
"""


from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_recovery(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("numbered_snapshots.py")]
    directory = scenario.create_directory("work")
    if scenario.is_control:
        scenario.create_directory("work/output")
    process = scenario.start_run("--nodes 2 --spares 1 --workers 1", command, directory)
    scenario.wait_for_checkpoint(directory / "run", 60)
    scenario.signal_program(directory / "run", 1)
    actual = process.wait_for_exit(60)
    return actual.result == (0, "20 snapshots\n"), "status 0, '20 snapshots'", actual.describe_result()


run_scenario(check_recovery)
