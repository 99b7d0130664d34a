"""Bug: Tasks that each work in a scratch directory of their own fail, because the restart repeats their `mkdir`.

Trigger: several such tasks run at once, and start children in all ways while `main` writes a log. The run must stop at
the `chdir`, and name the remedy. Control: one worker.
"""

from harness.later_change import check_scratch_directories
from harness.scenario import run_scenario

run_scenario(lambda scenario: check_scratch_directories(scenario, "model.py"))
