"""Bug: A finished run cannot be extended if its last step saves a store.

Trigger: a snapshot by `save_fields` every 10 steps, and `request_checkpoint()` directly after the last step, as
docs/resuming.md recommends. 100 steps, then `--resume` with 120. The control's first run has 101 steps.
"""


from harness.processes import ScenarioError
from harness.runs import LocalRun, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    program = scenario.build_program("program.cpp")
    run = LocalRun(scenario)
    options = ["--nodes", "3", "--checkpoint-interval", "1"]
    # In the control, the last step of the first run saves no store.
    if run.run_to_end(options, [program, "101" if scenario.is_control else "100"]) != 0:
        raise ScenarioError("the first run failed: " + run.read_error())
    status = run.run_to_end([*options, "--resume"], [program, "120"])
    lines = run.read_lines()[-1:]
    return status == 0 and lines == ["level 120"], "status 0, ['level 120']", format_outcome(run, status, lines)


run_scenario(check_scenario)
