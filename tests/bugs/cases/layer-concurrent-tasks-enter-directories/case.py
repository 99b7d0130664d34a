"""Bug: Tasks that each work in a scratch directory of their own fail, because the restart repeats their `mkdir`.

Trigger: several such tasks run at once, and start children in all ways while `main` writes a log.
Control: the tasks tolerate an existing directory.
"""

from harness.later_change import compare_with_sequential_run
from harness.scenario import run_scenario

run_scenario(compare_with_sequential_run)
