"""Bug: `--resume --or-start-over` repeats a run from its beginning, although status.json names a checkpoint.

Trigger: the run has finished on the launcher's host, and is resumed over ssh on hosts with separate disks. The second
start checks that the refusal keeps the status. The control omits `--or-start-over`.
"""

from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.site import Site
from harness.verdict import Verdict


def check_resume(scenario: Scenario) -> Verdict:
    directory = scenario.enter_directory("case")
    program = scenario.build_program("selectable_model.cpp")
    site = Site(scenario, 2)
    first = scenario.complete_run("--nodes 2 --workers 1", [program, 30, "o"], directory)
    require(first.status == 0, f"the run failed: {first.describe_result()}")
    options = ["--quiet", "--workers", 1, "--resume", *([] if scenario.is_control else ["--or-start-over"])]
    for _ in range(2):
        resumed = site.start_launcher("login", site.names, *options, "--", program, 40, "o").wait_for_exit(60)
        if resumed.result != (1, "") or "cannot resume" not in resumed.error:
            return False, "a refusal", resumed.describe_result()
    extension = scenario.complete_run("--nodes 2 --workers 1 --resume", [program, 40, "o"], directory)
    is_continued = extension.status == 0 and "step 40 " in extension.output and "step 1 " not in extension.output
    return is_continued, "an extension on the first host", extension.describe_result()


run_scenario(check_resume)
