"""Bug: `sendfile` from a descriptor of `main` gives a task the writes after its launch, with status 0.

Trigger: `main` keeps a file open, and overwrites it before each launch.

Control: `main` waits for each launch.
"""

from harness.later_change import compare_with_sequential_run
from harness.scenario import run_scenario

run_scenario(compare_with_sequential_run)
