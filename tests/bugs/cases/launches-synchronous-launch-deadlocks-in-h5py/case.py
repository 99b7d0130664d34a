"""Bug: A synchronous launch from the callback of `h5py.Group.visit` hangs the run.

Trigger: `main` has an HDF5 file open for writing, and launches tasks that read it from `visit`, which holds the
global lock of h5py.

Control: `main` launches from a `for` loop.
"""

from harness.later_change import compare_with_sequential_run
from harness.scenario import run_scenario

run_scenario(compare_with_sequential_run)
