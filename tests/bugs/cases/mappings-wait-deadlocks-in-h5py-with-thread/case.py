"""Bug: `wait` in a callback of h5py hangs the run if another thread of the program sleeps.

Trigger: The awaited tasks need the lock of h5py on other workers, and a monitor thread runs. Control: `main` waits
after the callback.
"""

from harness.later_change import compare_with_sequential_run
from harness.scenario import run_scenario

run_scenario(compare_with_sequential_run)
