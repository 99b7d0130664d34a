"""Bug: `describe_forcing` does not wait for the records that the run has appended, and returns an earlier `last_time`.

Promise: F7 (code that uses an earlier launch's output waits for it), R1.
Trigger: a parent model appends 6 records to a history, and its nest asks for their time range. The answer is that of
the records which happen to be published, with status 0, or else "it does not exist". NetCDF outputs of tasks behave
alike. `load_forcing` and `describe_store` do wait.
Cause: Runtime::describe_forcing (src/runtime/load_forcing.cpp) launches an internal task, which the file layer does not
order after outputs, and it lacks the begin_store_read() of describe_store.
Control: the program waits for a checkpoint after its last record.
"""

from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict, select_outcome

EXPECTED_OUTPUT = "records from 1.0 to 6.0\n"


def check_time_range(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("model.py"), 6 if scenario.is_control else 2]
    run = scenario.complete_run("--nodes 2 --workers 2", command, scenario.create_directory("work"), 60)
    outcome = select_outcome(run.status == 0 and run.output == EXPECTED_OUTPUT, run.status == 1)
    return outcome, EXPECTED_OUTPUT, run.describe_result()


run_scenario(check_time_range)
