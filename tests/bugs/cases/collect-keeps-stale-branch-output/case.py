"""Bug: Under `local`, `reprise collect` keeps an older file at the path of an earlier branch's output, and releases the
copies of that output (P10, O1, O4). The status is 0.

Trigger: no fault. (1) A job is collected and run again with `--overwrite` and other values, followed by a branch.
(2) A branch writes one path first on node 0 and then on another node. The control collects after each command.
"""

import os

from harness.processes import require
from harness.runs import Cluster, LocalRun
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

BRANCH = (["--resume-from", "spin-up"], 60, "storm")
SEQUENCES = {"keep": [([], 40, "calm"), (["--overwrite"], 40, "calm"), BRANCH], "overwrite": [([], 50, "calm"), BRANCH]}


def check_outputs(scenario: Scenario) -> Verdict:
    model = scenario.copy_source("scenario_writer.py")
    stale_names = {}
    network = None
    for mode, commands in SEQUENCES.items():
        reference, cluster = LocalRun(scenario), Cluster(scenario, 3, network=network)
        network = cluster.network
        for options, *arguments in commands:
            if options == ["--overwrite"]:
                require(cluster.collect_outputs() == 0, "the collection of the first job failed")
                os.environ["SEED"] = "5"
            command = [PYTHON, model, *arguments, mode]
            require(reference.run_to_end(["--nodes", 1, *options], command) == 0, f"the reference {arguments} failed")
            require(cluster.run_to_end(["--output-location", "local", *options], command) == 0, f"{arguments} failed")
            if scenario.is_control:
                require(cluster.collect_outputs() == 0, f"the collection after {arguments} failed")
        require(cluster.collect_outputs() == 0, "the collection failed")
        files = cluster.read_files(0)
        names = [name for name, content in reference.read_files().items() if files.get(name) != content]
        stale_names[mode] = sorted({name.split("/")[0] for name in names})
    return not any(stale_names.values()), "the last version of each output", f"status 0, with stale {stale_names}"


run_scenario(check_outputs)
