"""Bug: A recovery follows a symbolic link that was retargeted during the run.

Trigger: Only a task reads through the link, or the program enters it.

Control: Nothing changes.
"""

from harness.changed_inputs import Change, check_changes
from harness.scenario import run_scenario

SETUP = "mkdir first second; echo 1 >first/a; echo 2 >second/a; ln -s first case"
RETARGETING = "ln -sfn second case"
CHANGES = [
    Change("task", "Path('case/a').read_text()", SETUP, RETARGETING, 1, "case"),
    Change("main", "step == 1 and os.chdir('case') or Path('a').read_text()", SETUP, RETARGETING, 1, "case"),
]

run_scenario(lambda scenario: check_changes(scenario, CHANGES, has_machines=False))
