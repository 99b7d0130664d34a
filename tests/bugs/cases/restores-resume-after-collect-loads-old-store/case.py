"""Bug: After `reprise collect`, a resumed run loads an older version of its store (wrong answer, status 0).

Trigger: no fault. Under `--output-location local` and ssh, a stopped run is collected on the launcher's host and then
resumed. The program saves a store every 4 steps and loads it every 7. The control does not collect before the resume.
"""

import signal

from harness.branching import Model
from harness.processes import Process, require, wait_until
from harness.scenario import Scenario, run_scenario
from harness.site import Site
from harness.verdict import Verdict

ARGUMENTS = "steps=15 name=13 store=4 load=7"


def check_resume(scenario: Scenario) -> Verdict:
    model = Model(scenario)
    expected_lines, _ = model.run_reference(ARGUMENTS)
    scenario.enter_directory("work")
    site = Site(scenario, 3)

    def start_run(pause_step: int, *options: str) -> Process:
        command = ["env", f"PAUSE_STEP={pause_step}", *model.format_command(ARGUMENTS)]
        arguments = ["--quiet", "--output-location", "local", *options, "--", *command]
        return site.start_launcher("login", site.names, *arguments)

    first = start_run(13)
    wait_until(lambda: "paused" in first.error, "step 13")
    first.send_signal(signal.SIGINT)
    require(first.wait_for_exit().status == 130, f"the run was not interrupted: {first.describe_result()}")
    if not scenario.is_control:
        collect = site.start_launcher("login", site.names, command="collect").wait_for_exit()
        require(collect.status == 0, f"collect failed: {collect.describe_result()}")
    resumed = start_run(0, "--resume").wait_for_exit()
    is_exact = (resumed.status, resumed.output.splitlines()) == (0, expected_lines)
    return is_exact, expected_lines, resumed.describe_result()


run_scenario(check_resume)
