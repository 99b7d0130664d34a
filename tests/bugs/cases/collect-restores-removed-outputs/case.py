"""Bug: Under `local`, `reprise collect` restores outputs that the program has removed (P11, O4). The status is 0.

Trigger: no fault. (1) A program that removes its previous restart file is extended with `--resume`. (2) A branch
removes an output after its runtime has ended, and another branch follows. The control collects after each command.
"""

from harness.processes import require
from harness.runs import Cluster, LocalRun
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

SEQUENCES = {
    "rotate": [([], 50, "calm"), (["--resume"], 90, "calm")],
    "scratch": [([], 40, "calm"), (["--resume-from", "spin-up"], 50, "storm")],
}


def check_outputs(scenario: Scenario) -> Verdict:
    model = scenario.copy_source("scenario_writer.py")
    extra_names = {}
    network = None
    for mode, commands in SEQUENCES.items():
        reference, cluster = LocalRun(scenario), Cluster(scenario, 3, network=network)
        network = cluster.network
        for options, *arguments in commands:
            command = [PYTHON, model, *arguments, mode]
            require(reference.run_to_end(["--nodes", 1, *options], command) == 0, f"the reference {arguments} failed")
            require(cluster.run_to_end(["--output-location", "local", *options], command) == 0, f"{arguments} failed")
            if scenario.is_control:
                require(cluster.collect_outputs() == 0, f"the collection after {arguments} failed")
        require(cluster.collect_outputs() == 0, "the collection failed")
        extra_names[mode] = sorted(cluster.read_files(0).keys() - reference.read_files())
    return not any(extra_names.values()), "no removed output on node 0", f"status 0, with {extra_names}"


run_scenario(check_outputs)
