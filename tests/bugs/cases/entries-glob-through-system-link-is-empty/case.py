"""Bug: A shell pattern or `glob()` matches nothing if its path leads from a system directory to an ordinary one.

The C library's `opendir` opens such a path with O_NONBLOCK, so all entries get the inode number 0 (status 0).

Trigger: /var/cache/tides is a symbolic link to a data directory. Control: the script uses the link's target.
"""

from pathlib import Path

from harness.processes import run_checked
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.trees import write_tree
from harness.verdict import Verdict

SCRIPT = f'shopt -s nullglob; set -- "$0"/*.txt; echo "$# files"; {PYTHON} -c "import reprise; reprise.Runtime()"'


def check_pattern(scenario: Scenario) -> Verdict:
    data_directory = scenario.create_directory("data")
    write_tree(data_directory, {"m2.txt": b"1", "s2.txt": b"2"})
    run_checked("mount", "-t", "tmpfs", "tmpfs", "/var/cache")  # Only in the mount namespace of this case.
    link = Path("/var/cache/tides")
    link.symlink_to(data_directory)
    command = ["bash", "-c", SCRIPT, data_directory if scenario.is_control else link]
    run = scenario.complete_run("--nodes 2 --workers 1", command, scenario.create_directory("parallel"))
    return (run.status, run.output) == (0, "2 files\n"), "status 0 and 2 files", run.describe_result()


run_scenario(check_pattern)
