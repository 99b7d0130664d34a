"""Bug: On several machines, a recovery uses a changed input that only the tasks of the lost machine have used.

Trigger: The input is edited, removed, added, or exchanged through its directory or a link.
The last change is unrelated, and must stop nothing.

Control: Nothing changes.
"""

from harness.changed_inputs import Change, check_changes
from harness.scenario import run_scenario

READ = "Path('case/a').read_text() if os.path.exists('case/a') else 0"
SETUP = "mkdir case next; echo 1 >case/a; echo 2 >next/a"
CHANGES = [
    Change("task", READ, SETUP, "echo 2 >case/a", 1, "case/a"),
    Change("task", READ, SETUP, "rm case/a", 1, "case/a"),
    Change("task", READ, SETUP, "mv case old; mv next case", 1, "case"),
    Change("task", READ, f"{SETUP}; mv case first; ln -s first case", "ln -sfn next case", 1, "case"),
    Change("task", "len(os.listdir('case'))", SETUP, "touch case/b", 1, "case/b"),
    Change("task", READ, SETUP, "cp case/a case/a~; touch slurm-1.out", 1),
]

run_scenario(lambda scenario: check_changes(scenario, CHANGES, has_machines=True))
