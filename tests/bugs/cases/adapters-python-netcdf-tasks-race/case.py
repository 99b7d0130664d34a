"""Bug: Python tasks that write their output files with netCDF4 fail or crash, since that module releases the GIL.

Trigger: several workers, which is the default. Python has no `lock_library`. The control has one worker.
"""

from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict, select_outcome

FILE_COUNT = 480


def check_outputs(scenario: Scenario) -> Verdict:
    directory = scenario.create_directory("work")
    options = f"--nodes 1 --workers {1 if scenario.is_control else 4}"
    result = scenario.complete_run(options, [PYTHON, scenario.copy_source("write_tiles.py")], directory)
    is_exact = result.status == 0 and result.output.strip() == f"{FILE_COUNT} correct files"
    return select_outcome(is_exact, result.status == 1), f"{FILE_COUNT} correct files", result.describe_result()


run_scenario(check_outputs)
