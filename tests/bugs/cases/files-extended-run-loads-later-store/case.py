"""Bug: An extended run loads a store from AFTER its checkpoint.

Trigger: the program saves `restart.zarr` every 10 steps and at its end. A run of 24 steps is extended to 40 with
`--resume`, and rolls back to the store at step 27. The control's final save has another name.
"""


from harness.processes import ScenarioError
from harness.runs import LocalRun, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict, select_outcome


def check_scenario(scenario: Scenario) -> Verdict:
    program = scenario.build_program("program.cpp")
    # The control saves the final state under another name.
    final_path = "final.zarr" if scenario.is_control else "restart.zarr"
    expected_lines, _ = scenario.run_reference([program, "40", final_path], is_sequential=True)
    run = LocalRun(scenario)
    options = ["--nodes", "3"]
    if run.run_to_end(options, [program, "24", final_path]) != 0:
        raise ScenarioError("the first run failed: " + run.read_error())
    status = run.run_to_end([*options, "--resume"], [program, "40", final_path])
    lines = run.read_lines()[-2:]
    is_refused = not scenario.is_control and status == 1 and "restart.zarr" in run.read_error()
    return (
        select_outcome(status == 0 and lines == expected_lines, is_refused),
        expected_lines,
        format_outcome(run, status, lines),
    )


run_scenario(check_scenario)
