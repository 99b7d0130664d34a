"""Bug: On several machines, a recovery accepts a new file in a listed directory if that also has Python modules.

Trigger: The program or a task lists the directory. A spare, or the successor of that task's node, would list the file.
If only the import system lists the directory, the file must stop nothing.

Control: Nothing changes.
"""

from harness.changed_inputs import Change, check_changes
from harness.scenario import run_scenario

COUNT = "len(os.listdir('case'))"
IMPORT = (
    "os.sys.path.insert(0, 'case') or __import__('module').VALUE"
    " + len(__import__('importlib.metadata').metadata.entry_points(group='absent'))"
)
SETUP = "mkdir case; echo VALUE = 1 >case/module.py; touch case/notes"
CHANGES = [
    Change("main", COUNT, SETUP, "touch case/b.csv", 2, "case/b.csv"),
    Change("task", COUNT, SETUP, "touch case/b.csv", 2, "case/b.csv"),
    Change("task", COUNT, SETUP, "touch case/b.py", 2, "case/b.py"),
    Change("main", IMPORT, SETUP, "touch case/slurm-1.out; rm case/notes", 1),
    Change("task", IMPORT, SETUP, "touch case/slurm-1.out; rm case/notes", 1),
]

run_scenario(lambda scenario: check_changes(scenario, CHANGES, has_machines=True))
