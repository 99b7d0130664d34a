"""Bug: Extending a run with `--checkpoint-interval 0` splits the outputs over two hosts, with status 0 (P3, N12).

Trigger: separate disks, and no fault. The run requests its checkpoints. It is extended from another login host, with
the hosts in another order, for which cluster.md promises the same host of the outputs. The control has an interval.
Cause: without a final checkpoint, record_program_end() sets no `end_epoch`, and assign_roles() does not look for the
disk of the former rank 0. The successful run has released the copies nevertheless.
"""

from harness.processes import Process, require
from harness.scenario import Scenario, run_scenario
from harness.site import Site
from harness.trees import describe_difference, read_tree
from harness.verdict import Verdict


def check_extension(scenario: Scenario) -> Verdict:
    scenario.enter_directory("case")
    command = [scenario.build_program("branching_model.cpp"), "file=2", "name=10"]
    _, expected_files = scenario.run_reference([*command, "steps=40"])
    site = Site(scenario, 3)

    def run_model(launcher_host: str, host_names: list[str], step_count: int, *options: str) -> Process:
        arguments = ["--quiet", "--workers", 1, "--checkpoint-interval", 100 if scenario.is_control else 0, *options]
        launcher = site.start_launcher(launcher_host, host_names, *arguments, "--", *command, f"steps={step_count}")
        return launcher.wait_for_exit(60)

    run = run_model("login", site.names, 20)
    require(run.status == 0, f"the first run failed: {run.describe_result()}")
    run = run_model("wave3", site.names[::-1], 40, "--resume")
    trees = [read_tree(disk / "out") for disk in site.disks.values()]
    trees = [{f"out/{name}": content for name, content in files.items()} for files in trees]
    actual = f"status {run.status}, {[describe_difference(expected_files, files) for files in trees]}"
    return run.status == 0 and expected_files in trees, "all outputs on one host", actual


run_scenario(check_extension)
