"""Bug: A recovery finds a file or a directory that was added during the run, or misses one that was removed.

Trigger: The program or a task looks for it in each step. The last change is unrelated, and must stop nothing.

Control: Nothing changes.
"""

from harness.changed_inputs import Change, check_changes
from harness.scenario import run_scenario

CHANGES = [
    Change("main", "os.path.isdir('tides')", "true", "mkdir tides", 0),
    Change("main", "os.path.exists('use-tides')", "touch use-tides", "rm use-tides", 1, "use-tides"),
    Change("main", "os.path.exists('halt')", "touch request-checkpoint", "touch halt", 0),
    Change("task", "os.path.exists('override')", "true", "touch override", 0, "override"),
    Change("task", "Path('a').read_text()", "echo 1 >a; touch b.py", "cp a a~; touch slurm-1.out ../slurm-2.out", 1),
]

run_scenario(lambda scenario: check_changes(scenario, CHANGES, has_machines=False))
