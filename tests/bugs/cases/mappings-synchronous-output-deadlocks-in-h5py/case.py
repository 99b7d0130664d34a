"""Bug: With synchronous outputs, a launch from the callback of `h5py.Group.visit` hangs the run.

Trigger: `main` launches tasks that write HDF5 outputs from `visit`, which holds the global lock of h5py, and opens one
of them afterwards. The run restarts with synchronous outputs, whose wait has no fallback to one worker.

Control: `main` launches from a `for` loop.
"""

from harness.later_change import compare_with_sequential_run
from harness.scenario import run_scenario

run_scenario(compare_with_sequential_run)
