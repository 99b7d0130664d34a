"""Bug: A finished run cannot be extended if its last step saves a store, or destroys a temporary field or subset.

Trigger: the documented recipe, `request_checkpoint()` directly after the last step, where that step ends with
`save_fields` (300 steps, a store every 100). Then `--resume` with 400 steps. No fault. A step that ends with
`destroy` of a temporary field or subset fails in the same way.
"""


from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def run_steps(scenario: Scenario) -> Verdict:
    scenario.enter_directory("case")
    model = scenario.build_program("configurable_model.cpp")
    # With the period 100, the last step saves a store. The control saves its last store 20 steps earlier.
    program = [model, "request=1", "sleep=200", "store=140" if scenario.is_control else "store=100"]
    expected = scenario.run_sequential([*program, "steps=400", "sleep=0"]).output
    options = ["run", "--nodes", 3, "--run-directory", "run"]
    first = scenario.run_reprise(*options, "--", *program, "steps=300")
    require(first.status == 0, f"the first run failed: {first.describe_result()}")
    print([(entry["name"], entry["kind"]) for entry in scenario.list_checkpoints("run")])
    longer = scenario.run_reprise(*options, "--resume", "--", *program, "steps=400")
    print(longer.error)
    is_correct = longer.status == 0 and longer.output == expected
    return is_correct, f"status 0 and {expected.split()}", longer.describe_result()


run_scenario(run_steps)
