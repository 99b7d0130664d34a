"""Bug: A wrapper script that starts a second Reprise program hangs for ever, with no message.

Trigger: `reprise run --nodes 2 -- sh -c 'coastal ... --save-state a.zarr && coastal ... --initial-state a.zarr'`: a
spin-up and a hot start.

Control: the script has only the first command.
"""


from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_job(scenario: Scenario) -> Verdict:
    directory = scenario.create_directory("work")
    script = "coastal --steps 50 --save-state spun-up.zarr"
    if not scenario.is_control:
        script += " && coastal --steps 50 --initial-state spun-up.zarr"
    actual = scenario.complete_run("--nodes 2 --workers 1", ["sh", "-c", script], directory, 45)
    return actual.status is not None, "an exit, with results or with an error", actual.describe_result()[:80]


run_scenario(check_job)
