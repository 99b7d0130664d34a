"""Bug: After `reprise collect`, an extension loads a previous job's store from its new rank 0, with status 0 (P3, B1;
K13).

Trigger: no fault. `--output-location local` on three hosts with separate disks, of which the last has an older store at
the path. The run finishes and is collected, and its extension omits the first host. The control has no older store.
Cause: Collector::has_stale_store() looks only at the machines of node 0 and the last rank 0 before it releases the
copies.
"""

from harness.processes import Process, require
from harness.scenario import Scenario, run_scenario
from harness.site import Site
from harness.verdict import Verdict


def check_extension(scenario: Scenario) -> Verdict:
    scenario.enter_directory("case")
    model = [scenario.build_program("file_operations.cpp"), 0]
    first_command = [*model, "store state.zarr", "checkpoint end"]
    extended_command = [*first_command, "load-index state.zarr"]
    expected_lines, _ = scenario.run_reference(extended_command)
    site = Site(scenario, 3)

    def complete(process: Process) -> None:
        require(process.wait_for_exit(60).status == 0, f"a command failed: {process.describe_result()}")

    if not scenario.is_control:
        complete(site.start_on_host("wave3", *model, "step", "step", "store state.zarr"))
    options = ["--quiet", "--workers", 1, "--output-location", "local"]
    complete(site.start_launcher("login", site.names, *options, "--", *first_command))
    complete(site.start_launcher("login", site.names, command="collect"))
    extension = site.start_launcher("login", ["wave3", "wave2"], *options, "--resume", "--", *extended_command)
    extension.wait_for_exit(60)
    is_right = extension.status == 1 or (extension.status, extension.output.splitlines()) == (0, expected_lines)
    return is_right, f"{expected_lines}, or status 1", extension.describe_result()


run_scenario(check_extension)
