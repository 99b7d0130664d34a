"""Bug: With a site's etcd, resuming a copy of a run directory destroys the checkpoints of the original.

Trigger: a run with `--etcd-endpoints`; `cp -a run trial`; `--resume` the copy; then `--resume` the original. A
restored backup is the same case.
"""

import shutil
import subprocess

from harness.etcd import start_etcd
from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def run_steps(scenario: Scenario) -> Verdict:
    scenario.enter_directory("case")
    model = scenario.build_program("configurable_model.cpp")
    expected = scenario.run_sequential([model, "steps=600", "name=200"]).output
    options = ["run", "--nodes", 3] + ([] if scenario.is_control else start_etcd(scenario))
    first = scenario.run_reprise(*options, "--run-directory", "run", "--", model, "steps=200", "name=200", "silent=1")
    require(first.status == 0, f"the first run failed: {first.describe_result()}")
    subprocess.check_call(["cp", "-a", "run", "trial"])
    trial = scenario.run_reprise(*options, "--run-directory", "trial", "--resume", "--", model, "steps=400", "name=200")
    require(trial.status == 0, f"the resume of the copy failed: {trial.describe_result()}")
    shutil.rmtree("trial")
    names_before = [entry["name"] for entry in scenario.list_checkpoints("run")]
    require("step-200" in names_before, f"the original lists {names_before}")

    program = [model, "steps=600", "name=200"]
    resumed = scenario.run_reprise(*options, "--run-directory", "run", "--resume", "--", *program, timeout_seconds=25)
    print("resume of the original:", resumed.describe_result())
    if resumed.status == 0:
        return resumed.output == expected, f"status 0 and {expected.split()}", resumed.describe_result()
    listing = scenario.run_reprise("checkpoints", "--run-directory", "run")
    print("reprise checkpoints:", listing.describe_result())
    retry = scenario.run_reprise(
        "run", "--nodes", 3, "--run-directory", "run", "--resume", "--", *program, timeout_seconds=15
    )
    print("resume without --etcd-endpoints:", retry.describe_result())
    names_after = [entry["name"] for entry in scenario.list_checkpoints("run")]
    return (
        False,
        f"status 0 and {expected.split()} from the original, which had {names_before}",
        (
            f"status {resumed.status}, then status {retry.status} without the site's etcd, and the checkpoints"
            f" {names_after}"
        ),
    )


run_scenario(run_steps)
