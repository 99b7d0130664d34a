"""Bug: A thread or a pool process of `main` that opens an earlier output hangs the run for ever.

Trigger: tasks write snapshots; `main` passes their paths to a `multiprocessing.Pool` (or `ThreadPoolExecutor`) and
waits for it.

Control: `main` reads the files itself.
"""


from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_pool(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("daily_plots.py"), "main" if scenario.is_control else "pool"]
    expected = scenario.run_sequential(command, scenario.create_directory("sequential"))
    actual = scenario.complete_run("--nodes 2 --workers 1", command, scenario.create_directory("parallel"), 30)
    return actual.result == expected.result, expected.describe_result(), actual.describe_result()


run_scenario(check_pool)
