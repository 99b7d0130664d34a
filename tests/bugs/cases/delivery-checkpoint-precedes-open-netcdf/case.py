"""Bug: On a shared file system, a checkpoint precedes the data of an output that is open in NetCDF. The status is 0.

Trigger: A task leaves the file open, and the program is killed after the next checkpoint.

Control: Nothing is killed.
"""

from functools import partial

from harness.scenario import run_scenario
from open_dataset_check import check_open_dataset

run_scenario(partial(check_open_dataset, "netCDF4"))
