"""Bug: A result from an outdated mapping is printed and checkpointed before the conflict is detected, with status 0.

Trigger: `main` writes, launches, writes, launches and waits. The first task keeps a shared mapping for the second.
`main` makes no file call between the end of the first task and its use of the results.

Control: `main` waits for each launch.
"""

from harness.later_change import compare_with_sequential_run
from harness.scenario import run_scenario

run_scenario(lambda scenario: compare_with_sequential_run(scenario, worker_count=1))
