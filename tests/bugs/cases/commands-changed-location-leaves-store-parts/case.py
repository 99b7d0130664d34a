"""Bug: After a resume without `--output-location local`, the parts of all earlier stores stay for ever (O4, P1).

Trigger: separate disks, and no fault. A `local` run is extended with the default location, and collected. Each earlier
store keeps its `PATH.part-NODE`, and so takes twice its space. The control passes `local` again.
Cause: only `collect` removes the parts, and it skips the stores whose copies the successful run has released.
"""

from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.site import Site
from harness.verdict import Verdict


def check_parts(scenario: Scenario) -> Verdict:
    scenario.enter_directory("case")
    command = [scenario.build_program("branching_model.cpp"), "store=10", "name=10"]
    site = Site(scenario, 3)
    for step_count, options in [(20, ["local"]), (25, ["local" if scenario.is_control else "auto", "--resume"])]:
        arguments = ["--quiet", "--workers", 1, "--output-location", *options, "--", *command, f"steps={step_count}"]
        run = site.start_launcher("login", site.names, *arguments).wait_for_exit(60)
        require(run.status == 0, f"the run of {step_count} steps failed: {run.describe_result()}")
    collect = site.start_launcher("login", site.names, command="collect").wait_for_exit(60)
    require(collect.status == 0, f"reprise collect failed: {collect.describe_result()}")
    names = [path.name for disk in site.disks.values() for path in disk.glob("out/*.part-*")]
    return not names, "no part of a store", names


run_scenario(check_parts)
