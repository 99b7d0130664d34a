"""Bug: A descriptor that tasks keep stops following a file once `main` has renamed it or its directory, with status 0.

Trigger: `main` moves the directory of its open file, overwrites the file in each step, and waits for each launch. The
server finds the file of a snapshot by its old path. An unlinked file has the same symptom. 0.4.0 is right.

Control: no rename.
"""

from harness.later_change import compare_with_sequential_run
from harness.scenario import run_scenario

run_scenario(compare_with_sequential_run)
