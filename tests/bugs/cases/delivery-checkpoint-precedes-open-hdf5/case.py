"""Bug: On a shared file system, a checkpoint precedes the data of an output that is open in HDF5. The status is 0.

Trigger: A task leaves the file open, which must stop the run before that checkpoint.

Control: The task closes it.
"""

from functools import partial

from harness.open_output import check_open_dataset
from harness.scenario import run_scenario

run_scenario(partial(check_open_dataset, "h5py"))
