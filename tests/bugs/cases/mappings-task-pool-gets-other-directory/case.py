"""Bug: `getcwd` in a pool that a task has started returns the directory of another launch, with status 0.

Trigger: `main` enters the directory of each member before its launch. The shared pool reads `abspath("wind.txt")`.
Only `open`, `stat` and listings test whether the launches of the running tasks differ.

Control: the pool opens the relative path, which makes launches synchronous.
"""

from harness.later_change import compare_with_sequential_run
from harness.scenario import run_scenario

run_scenario(compare_with_sequential_run)
