"""Bug: After `reprise collect` of a stopped run, `--resume` fails where the program repeats the rename of a history.

Trigger: On separate disks under `local`, a machine other than that of rank 0 collects a finished run, and then its
stopped extension, which has renamed the history. The program on that machine then takes the store under the later name
for a directory of the user. The control collects only the finished run.
"""

import os

from harness.processes import kill_all, require, wait_for_all, wait_until
from harness.runs import Cluster, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.trees import describe_difference, read_tree
from harness.verdict import Verdict, select_outcome

MACHINE_COUNT = 3
DESTINATION = 1


def collect_outputs(scenario: Scenario, cluster: Cluster) -> None:
    collectors = [scenario.start_process([*cluster.format_command(index, "collect"), "--destination", DESTINATION])
                  for index in range(MACHINE_COUNT)]
    require(set(wait_for_all(collectors)) == {0}, collectors[DESTINATION].error)


def check_resume(scenario: Scenario) -> Verdict:
    faults = scenario.create_directory("faults")
    os.environ["REPRISE_DIRECT_PATHS"] = str(faults)
    model = scenario.build_program("periodic_history_model.cpp")
    command = [model, 1, 20, 1, "r", faults]
    reference = scenario.create_directory("reference")
    require(scenario.start_process(command, reference).wait_for_exit(30).status == 0, "the reference has failed")

    cluster = Cluster(scenario, MACHINE_COUNT)
    options = ["--checkpoint-interval", "1000", "--output-location", "local"]
    require(cluster.run_to_end(options, [model, 1, 6, 1, "r", faults]) == 0, cluster.read_error())
    collect_outputs(scenario, cluster)
    options.append("--resume")
    (faults / "gate-16").touch()  # The rename is at step 9, and the last checkpoint at step 14.
    cluster.start_nodes(options, command)
    wait_until((faults / "reached").exists, "the gate")
    kill_all(list(cluster.agents.values()))
    (faults / "gate-16").unlink()
    if not scenario.is_control:
        collect_outputs(scenario, cluster)
    status = cluster.run_to_end(options, command)
    if status == 0:
        collect_outputs(scenario, cluster)
    expected_files, files = read_tree(reference), cluster.read_files(DESTINATION)
    return (
        select_outcome(status == 0 and files == expected_files, status is not None and status != 0),
        "status 0 and the sequential files",
        format_outcome(cluster, status, describe_difference(expected_files, files)),
    )


run_scenario(check_resume)
