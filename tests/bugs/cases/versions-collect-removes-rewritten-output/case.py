"""Bug: `reprise collect` on another machine than rank 0's removes a file that the program has written (status 0).

Trigger: `local`, a shared working directory, and `--destination 1`. The program has replaced each output by an edited
file with the same modification time. In the control, that file has a new time.
"""

from harness.processes import require, wait_for_all
from harness.runs import Cluster
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.trees import describe_difference
from harness.verdict import Verdict

EXPECTED_FILES = {f"dump_{index}.txt": b"header\ndump\n" for index in range(3)}


def check_collect(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("model.py"), "control" if scenario.is_control else "trigger"]
    cluster = Cluster(scenario, 3, is_working_directory_shared=True)
    status = cluster.run_to_end(["--output-location", "local", "--placement", "static"], command, 100)
    require(status == 0, f"the run failed: {cluster.read_error()}")
    require(cluster.read_files(1) == EXPECTED_FILES, f"the run has left {cluster.read_files(1)}")
    commands = [[*cluster.format_command(index, "collect"), "--destination", 1] for index in range(3)]
    require(wait_for_all([scenario.start_process(command) for command in commands]) == [0, 0, 0], "collect failed")
    files = cluster.read_files(1)
    return files == EXPECTED_FILES, "equal files", describe_difference(EXPECTED_FILES, files)


run_scenario(check_collect)
