"""Bug: A NumPy array that is an argument of a Python task arrives in row-major order, so its sum differs (status 0).

Trigger: The array is column-major, or has permuted axes. Control: It is row-major.
"""

from harness.scenario import run_scenario
from harness.self_check import check_reported_differences

run_scenario(check_reported_differences)
