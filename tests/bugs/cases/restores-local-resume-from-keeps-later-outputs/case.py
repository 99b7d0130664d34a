"""Bug: Under `local`, `--resume-from` and `collect` do not give the checkpoint's version of an overwritten output.

Trigger: no fault. On separate disks, a run overwrites a file and a store until step 30. It is resumed from step 10, and
ends at step 17 without writing them again. The control uses `--output-location coordinator`.
"""

from harness.branching import Model
from harness.processes import require
from harness.runs import Cluster
from harness.scenario import Scenario, run_scenario
from harness.trees import describe_difference
from harness.verdict import Verdict

COMMON = "name=10 latest=9 store=10"


def check_branch(scenario: Scenario) -> Verdict:
    model = Model(scenario)
    _, expected_files = model.run_reference(f"{COMMON} steps=17")
    cluster = Cluster(scenario, 3)
    options = ["--output-location", "coordinator" if scenario.is_control else "local"]
    status = cluster.run_to_end(options, model.format_command(f"{COMMON} steps=30"))
    require(status == 0, f"the first run failed: {cluster.read_error()}")
    status = cluster.run_to_end([*options, "--resume-from", "step-10"], model.format_command(f"{COMMON} steps=17"))
    statuses = [status, cluster.collect_outputs()]
    files = {name: content for name, content in cluster.read_files(0).items() if ".part-" not in name}
    actual = f"statuses {statuses}, {describe_difference(expected_files, files)}"
    return statuses == [0, 0] and files == expected_files, "statuses [0, 0], equal files", actual


run_scenario(check_branch)
