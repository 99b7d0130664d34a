"""Bug: A task that reads through a read-only mapping of `main` sees writes after its launch, with status 0.

Trigger: `main` has `np.memmap(mode="r")` in a global, and overwrites the file with `write` before each launch.

Control: `main` waits for each launch.
"""

from harness.later_change import compare_with_sequential_run
from harness.scenario import run_scenario

run_scenario(compare_with_sequential_run)
