"""Bug: After `reprise collect`, an output exists both under the name that the program has given it and under its first.

Trigger: On separate disks under `local`, the machine that has written it collects, and has not got rank 0. The run is
the extension of one that rank 0 has collected, or the output has replaced a file of the user. The control has neither.
"""

import os

from harness.network import Network
from harness.processes import require, wait_for_all
from harness.runs import Cluster
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

MACHINE_COUNT = 4
DESTINATION = 1  # It writes the outputs of the steps 1, 5 and so on.


def check_collections(scenario: Scenario) -> Verdict:
    faults = scenario.create_directory("faults")
    os.environ["REPRISE_DIRECT_PATHS"] = str(faults)
    model = scenario.build_program("output_rename_model.cpp")
    network = Network(MACHINE_COUNT)

    def list_collected_files(step_counts: list[int], initial_files: dict[str, str]) -> list[str]:
        cluster = Cluster(scenario, MACHINE_COUNT, initial_files, network=network)
        options = ["--checkpoint-interval", "1000", "--output-location", "local", "--placement", "static"]
        for step_count in step_counts:
            require(cluster.run_to_end(options, [model, step_count, faults, "keep"]) == 0, cluster.read_error())
            commands = [cluster.format_command(index, "collect") for index in range(MACHINE_COUNT)]
            destination = DESTINATION if step_count == step_counts[-1] else 0
            collectors = [scenario.start_process([*command, "--destination", destination]) for command in commands]
            require(set(wait_for_all(collectors)) == {0}, collectors[destination].error)
            options.append("--resume")
        return sorted(cluster.read_files(DESTINATION))

    actual = [list_collected_files([6] if scenario.is_control else [5, 6], {}),
              list_collected_files([6], {} if scenario.is_control else {"latest": "old\n"})]
    return all("step-5" in names and "latest" not in names for names in actual), "step-5, and no latest", actual


run_scenario(check_collections)
