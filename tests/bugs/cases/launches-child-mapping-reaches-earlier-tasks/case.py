"""Bug: The stores of a process pool of `main` to a kept mapping reach earlier tasks, with status 0.

Trigger: a worker of `multiprocessing.Pool` keeps an `np.memmap`, and fills and flushes it before each launch. Tasks
open the file themselves, and do not use the pool.

Control: `main` waits for each launch.
"""

from harness.later_change import compare_with_sequential_run
from harness.scenario import run_scenario

run_scenario(compare_with_sequential_run)
