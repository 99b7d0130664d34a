"""Bug: `reprise collect` on another machine than rank 0's leaves outputs that the program has removed (status 0).

Trigger: separate disks, `local`, and `--destination 1`. Node 1 has written some of the removed outputs.
The control collects on the machine of rank 0.
"""

from harness.branching import Model
from harness.processes import require, wait_for_all
from harness.runs import Cluster
from harness.scenario import Scenario, run_scenario
from harness.trees import describe_difference
from harness.verdict import Verdict

ARGUMENTS = "steps=20 file=1 remove=1"


def check_collect(scenario: Scenario) -> Verdict:
    model = Model(scenario)
    cluster = Cluster(scenario, 3)
    status = cluster.run_to_end(["--output-location", "local"], model.format_command(ARGUMENTS))
    require(status == 0, f"the run failed: {cluster.read_error()}")
    destination = 0 if scenario.is_control else 1
    commands = [[*cluster.format_command(index, "collect"), "--destination", destination] for index in range(3)]
    require(wait_for_all([scenario.start_process(command) for command in commands]) == [0, 0, 0], "collect failed")
    _, expected_files = model.run_reference(ARGUMENTS)
    files = cluster.read_files(destination)
    return files == expected_files, "equal files", describe_difference(expected_files, files)


run_scenario(check_collect)
