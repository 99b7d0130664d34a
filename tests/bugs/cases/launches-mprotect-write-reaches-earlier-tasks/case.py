"""Bug: Stores to a mapping that `main` has made writable with `mprotect` reach earlier tasks, with status 0.

Control: `main` waits for each launch.
"""

from harness.later_change import compare_with_sequential_run
from harness.scenario import run_scenario

run_scenario(compare_with_sequential_run)
