"""Bug: Tasks that keep a private mapping of a file of `main` read its first content for ever, with status 0.

Trigger: a task caches `np.memmap(mode="c")`, which is MAP_PRIVATE, and never stores to it. `main` overwrites the
file in each step, and waits for each launch.

Control: the mapping is shared.
"""

from harness.later_change import compare_with_sequential_run
from harness.scenario import run_scenario

run_scenario(compare_with_sequential_run)
