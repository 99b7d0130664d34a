"""Bug: Regression: a `spawn` or `forkserver` pool that the program uses before its Runtime ignores SIGTERM, and the run
hangs.

Trigger: No fault and no script. A Python program imports `reprise` at its top, and leaves `with
multiprocessing.get_context("spawn").Pool()` while a worker is busy, before it creates the Runtime.
`Process.terminate()` is affected likewise.

Control: The pool is used after the Runtime has been created.
"""

from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_pool(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("search.py"), "runtime-first" if scenario.is_control else "pool-first"]
    process = scenario.complete_run("--nodes 2 --workers 1", command, scenario.create_directory("work"), 25)
    return process.result == (0, "first result 1\ndone\n"), "status 0 and 'done'", process.describe_result()


run_scenario(check_pool)
