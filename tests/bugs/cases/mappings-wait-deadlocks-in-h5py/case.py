"""Bug: `wait` in the callback of `h5py.Group.visit` hangs the run, although --sequential finishes.

Trigger: `visit` holds the recursive global lock of h5py, which the awaited tasks need on other workers. Only the wait
of a synchronous launch has the stall detector that restarts with one worker.

Control: `main` waits in a `for` loop.
"""

from harness.later_change import compare_with_sequential_run
from harness.scenario import run_scenario

run_scenario(lambda scenario: compare_with_sequential_run(scenario, timeout_seconds=15))
