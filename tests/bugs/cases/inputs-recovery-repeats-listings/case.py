"""Bug: A recovery lists a file that was added during the run, or misses one that was removed.

Trigger: The program or a task lists the directory in each step. It may also hold Python modules.

Control: Nothing changes.
"""

from harness.changed_inputs import Change, check_changes
from harness.scenario import run_scenario

COUNT = "len(os.listdir('rivers'))"
SETUP = "mkdir rivers; touch rivers/a rivers/b"
CHANGES = [
    Change("main", COUNT, f"{SETUP} request-checkpoint", "mkdir rivers/c", 2),
    Change("main", COUNT, f"{SETUP} rivers/module.py", "touch rivers/c", 3),
    Change("main", COUNT, SETUP, "rm rivers/b", 2, "rivers/b"),
    Change("task", COUNT, SETUP, "touch rivers/c", 2),
    Change("task", COUNT, SETUP, "rm rivers/b", 2, "rivers/b"),
]

run_scenario(lambda scenario: check_changes(scenario, CHANGES, has_machines=False))
