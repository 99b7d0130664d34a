"""Bug: After `collect`, a branch and its `collect` exit with 0, but leave the other branch's outputs (P4, P10, O1).

Trigger: `--output-location local` on separate disks, and no fault. A run writes out/state.zarr and out/latest.txt at
every 8th step, and is collected. `--resume-from step-10` ends at step 14, and is collected. Both paths still have step
24 instead of step 8. The control omits the first `collect`.
Cause: that `collect` releases the copies of the named checkpoint's versions, although it has restored only the newest
ones. Collector::is_released() then skips those versions without a message.
"""

from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.site import Site
from harness.trees import describe_difference, read_tree
from harness.verdict import Verdict


def check_branch(scenario: Scenario) -> Verdict:
    directory = scenario.enter_directory("case")
    command = [scenario.build_program("branching_model.cpp"), "latest=8", "store=8", "name=10"]
    _, expected_files = scenario.run_reference([*command, "steps=14"])
    site = Site(scenario, 3)

    def run_model(step_count: int, *options: str) -> None:
        arguments = ["--quiet", "--workers", 1, "--output-location", "local", *options, "--", *command]
        run = site.start_launcher("login", site.names, *arguments, f"steps={step_count}").wait_for_exit(60)
        require(run.status == 0, f"the run of {step_count} steps failed: {run.describe_result()}")

    def collect_outputs() -> int | None:
        return site.start_launcher("login", site.names, command="collect").wait_for_exit(60).status

    run_model(30)
    require(scenario.is_control or collect_outputs() == 0, "the first collect failed")
    run_model(14, "--resume-from", "step-10")
    status = collect_outputs()
    files = {name: content for name, content in read_tree(directory).items() if name.startswith("out/")}
    actual = f"status {status}, {describe_difference(expected_files, files)}, {files.get('out/latest.txt')!r}"
    return (status, files) == (0, expected_files), "the outputs of step 8", actual


run_scenario(check_branch)
