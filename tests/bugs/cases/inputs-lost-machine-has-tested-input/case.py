"""Bug: On several machines, a recovery uses a changed directory that only the tasks of the lost machine have examined.

Trigger: A file that they test for or list is added or removed. The changes without a refused name must stop nothing.

Control: Nothing changes.
"""

from harness.changed_inputs import Change, check_changes
from harness.scenario import run_scenario

TEST = "os.path.exists('flag')"
COUNT = "len(os.listdir('case'))"
SETUP = "mkdir case; touch case/a case/b"
# Each of the three working directories gets the files.
SEPARATE_SETUP = "for i in 0 1 2; do mkdir -p ../work-$i/case; touch ../work-$i/flag ../work-$i/case/a; done"
UNRELATED_CHANGE = "for d in ../work-*; do touch $d/slurm-1.out $d/.model.py.swp; rm $d/.model.py.swp; done"
CHANGES = [
    Change("task", TEST, "true", "touch flag", 0, "flag"),
    Change("task", TEST, "true", "mkdir flag", 0, "flag"),
    Change("task", TEST, "touch flag", "rm flag", 1, "flag"),
    Change("task", COUNT, SETUP, "rm case/b", 2, "case/b"),
    Change("task", "os.path.exists('../data/in/a')", "mkdir -p ../data/in; touch ../data/in/a", "rm ../data/in/a", 1,
           "data/in", True),
    Change("task", TEST, SEPARATE_SETUP, "rm ../work-*/flag", 1, "flag", True),
    Change("task", COUNT, SEPARATE_SETUP, "rm ../work-*/case/a", 1, "case/a", True),
    Change("task", f"{TEST} + os.path.exists('other') + {COUNT}", SEPARATE_SETUP, UNRELATED_CHANGE, 2, "", True),
]

run_scenario(lambda scenario: check_changes(scenario, CHANGES, has_machines=True))
