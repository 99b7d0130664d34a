"""Bug: With a site's etcd, a run and its copy at an equal path on another machine end each other's epochs.

Trigger: the case is copied to the same path on a second machine, and both resume at once. In the control, the copy's
run directory has another name.
"""

from pathlib import Path

from harness.etcd import start_etcd
from harness.machines import mount_disk
from harness.processes import Process, require, run_checked, wait_for_all
from harness.scenario import Scenario, read_status, run_scenario
from harness.verdict import Verdict


def run_steps(scenario: Scenario) -> Verdict:
    model = [scenario.build_program("configurable_model.cpp"), "name=20", "sleep=500"]
    expected = scenario.run_sequential([*model, "steps=300", "sleep=0"]).output
    options = ["run", "--nodes", 2, "--workers", 1, *start_etcd(scenario)]
    mount_point = scenario.create_directory("scratch")

    def start_on_machine(name: str, run_name: str, *arguments: object) -> Process:
        prefix = ["unshare", "--uts", "sh", "-ec", 'hostname "$0"; exec "$@"', name]
        disk = mount_disk(scenario.create_directory(name), mount_point, mount_point)
        command = [scenario.reprise, *options, "--run-directory", run_name, *arguments]
        return scenario.start_process([*prefix, *disk, *command])

    first = start_on_machine("alder", "run", "--", *model, "steps=20", "silent=1").wait_for_exit()
    require(first.status == 0, f"the first run failed: {first.describe_result()}")
    run_names = {"alder": "run", "birch": "trial" if scenario.is_control else "run"}
    run_checked("cp", "-a", "alder/run", scenario.create_directory("birch") / run_names["birch"])
    runs = [start_on_machine(*entry, "--resume", "--", *model, "steps=300") for entry in run_names.items()]
    wait_for_all(runs, 30)
    claim_count = sum(Path(*entry, "reprise.log").read_text().count("was claimed") for entry in run_names.items())
    epochs = [read_status(Path(*entry))["epoch"] for entry in run_names.items()]
    return (
        all(run.result == (0, expected) for run in runs) and claim_count == 0 and epochs[0] == epochs[1],
        f"status 0 and {expected!r} twice, in equal epochs",
        f"{[run.result for run in runs]} in the epochs {epochs}, of which {claim_count} were claimed by the other run",
    )


run_scenario(run_steps)
