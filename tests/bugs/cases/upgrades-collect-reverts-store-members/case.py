"""Bug: `reprise collect` restores the members of a store that the program has rewritten or removed (status 0).

Trigger: no fault. `--output-location local` under ssh, and `reprise collect` on the launcher's host. `main` rewrites
the attributes of one array of its saved store, and removes another array. The control leaves the store unchanged.
"""

from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.site import Site
from harness.trees import describe_difference, read_tree
from harness.verdict import Verdict


def run_steps(scenario: Scenario) -> Verdict:
    scenario.enter_directory("case")
    command = [scenario.build_program("store_editor.cpp"), *([] if scenario.is_control else ["edit"])]
    scenario.run_sequential(command)
    expected = read_tree(scenario.directory / "reference/out")
    site = Site(scenario, 4)
    options = ["--quiet", "--workers", 1, "--output-location", "local"]
    run = site.start_launcher("login", site.names, *options, "--", *command).wait_for_exit(60)
    require(run.status == 0, f"the run failed: {run.describe_result()}")
    collect = scenario.run_reprise("collect", "--run-directory", "run", "--ssh-config", site.ssh.config_path)
    require(collect.status == 0, f"reprise collect failed: {collect.describe_result()}")
    files = read_tree("out")
    # A rewritten file exists only on the machine of rank 0, so it may be absent.
    return files.items() <= expected.items(), "no stale or removed file", describe_difference(expected, files)


run_scenario(run_steps)
