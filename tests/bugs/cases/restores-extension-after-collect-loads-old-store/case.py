"""Bug: After `reprise collect`, an extended run loads an older version of its store (wrong answer, status 0).

Trigger: no fault. Under `--output-location local` and ssh, a finished run is collected on the launcher's host and then
extended. The program saves a store every 4 steps and loads it every 7. The control does not collect.
"""

from harness.branching import Model
from harness.processes import Process, require
from harness.scenario import Scenario, run_scenario
from harness.site import Site
from harness.verdict import Verdict

ARGUMENTS = "name=13 store=4 load=7"


def check_extension(scenario: Scenario) -> Verdict:
    model = Model(scenario)
    expected_lines, _ = model.run_reference(f"steps=15 {ARGUMENTS}")
    scenario.enter_directory("work")
    site = Site(scenario, 3)

    def run_model(step_count: int, *options: str) -> Process:
        command = model.format_command(f"steps={step_count} {ARGUMENTS}")
        arguments = ["--quiet", "--output-location", "local", *options, "--", *command]
        return site.start_launcher("login", site.names, *arguments).wait_for_exit()

    require(run_model(13).status == 0, "the first run failed")
    if not scenario.is_control:
        collect = site.start_launcher("login", site.names, command="collect").wait_for_exit()
        require(collect.status == 0, f"collect failed: {collect.describe_result()}")
    extended = run_model(15, "--resume")
    is_exact = (extended.status, extended.output.splitlines()) == (0, expected_lines)
    return is_exact, expected_lines, extended.describe_result()


run_scenario(check_extension)
