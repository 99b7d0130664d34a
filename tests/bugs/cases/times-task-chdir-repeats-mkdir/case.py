"""Bug: A run without a fault fails in a task's `mkdir`, because the restart for that task's `chdir` repeats it.

Trigger: a task creates a scratch directory, enters it to call a legacy solver, returns and removes it. `main` waits
meanwhile, and the node has two workers. The run must stop at the `chdir`, and name the remedy. Control: one worker.
"""

from harness.later_change import check_scratch_directories
from harness.scenario import run_scenario

run_scenario(lambda scenario: check_scratch_directories(scenario, "legacy_members.py"))
