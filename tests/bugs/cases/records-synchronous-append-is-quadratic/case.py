"""Bug: With synchronous outputs, each append links and journals every earlier chunk, so a history takes quadratic time
and space.

Promise: T12. An append of one small array takes 6 ms at record 50 and 60 ms at record 450, against 1 ms throughout.
Trigger: `--sequential`; a task that has used an output; or `main` tests for the history or lists its directory between
the records. The control has two nodes, and none of these.
Cause: `TaskOutputs::declare_output` makes each synchronous output visible, and the file layer then keeps the previous
version of the whole store, member by member, as for `save_fields`.
"""

from harness.costs import count_system_calls
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

RECORD_COUNT = 150
MAX_CALLS_PER_RECORD = 30  # The publication of a record needs 5 renames.


def check_growth(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("model.py"), "history.zarr", RECORD_COUNT]
    options = "--nodes 2 --workers 1" if scenario.is_control else "--sequential"
    scenario.enter_directory("work")
    call_count, _ = count_system_calls(scenario, "link,linkat,rename,renameat,renameat2", options, command)
    max_call_count = MAX_CALLS_PER_RECORD * RECORD_COUNT
    return (
        call_count <= max_call_count,
        f"at most {max_call_count} links and renames for {RECORD_COUNT} records",
        call_count,
    )


run_scenario(check_growth)
