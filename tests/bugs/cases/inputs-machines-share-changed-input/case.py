"""Bug: On several machines, a recovery uses a changed large input, or a new file outside the working directory.

Trigger: The program reads a byte between the samples of a large file, or looks for a file or lists a directory.

Control: Nothing changes.
"""

from harness.changed_inputs import Change, check_changes
from harness.scenario import run_scenario

READ = "os.pread(os.open('../depth', os.O_RDONLY), 1, 100000)[0]"
SETUP = "truncate -s 20M ../depth"
EDIT = "echo | dd of=../depth conv=notrunc bs=1 seek=100000 status=none"
CHANGES = [
    Change("main", READ, SETUP, EDIT, 0, "depth", True),
    Change("task", READ, SETUP, EDIT, 0, "depth", True),
    Change("main", "os.path.exists('../override')", "true", "touch ../override", 0, "override", True),
    Change("main", "len(os.listdir('../rivers'))", "mkdir ../rivers", "touch ../rivers/a", 0, "rivers/a", True),
]

run_scenario(lambda scenario: check_changes(scenario, CHANGES, has_machines=True))
