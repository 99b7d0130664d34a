"""Bug: --resume overwrites the commit record in a --checkpoint-directory with that of another run.

Trigger: case A runs with `--run-directory scratch --checkpoint-directory case-a`; case B reuses `scratch` with
`--overwrite --checkpoint-directory case-b`; then case A's own command with `--resume`.
"""


from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def run_steps(scenario: Scenario) -> Verdict:
    scenario.enter_directory("case")
    model = scenario.build_program("configurable_model.cpp")
    program = [model, "steps=400", "name=200", "seed=1"]
    expected = scenario.run_sequential(program).output
    options = ["run", "--nodes", 3, "--run-directory", "scratch"]
    first = scenario.run_reprise(*options, "--checkpoint-directory", "case-a", "--", *program, "steps=200", "silent=1")
    require(first.status == 0, f"case A failed: {first.describe_result()}")
    if not scenario.is_control:
        # Another case reuses the scratch run directory, with a checkpoint directory of its own.
        second = scenario.run_reprise(
            *options, "--overwrite", "--checkpoint-directory", "case-b", "--", model, "steps=600", "seed=2"
        )
        require(second.status == 0, f"case B failed: {second.describe_result()}")
    names_before = [entry["name"] for entry in scenario.list_checkpoints("case-a")]
    require("step-200" in names_before, f"case-a lists {names_before}")

    resumed = scenario.run_reprise(
        *options, "--checkpoint-directory", "case-a", "--resume", "--", *program, timeout_seconds=20
    )
    print("resume of case A:", resumed.describe_result())
    if resumed.status == 0:
        return resumed.output == expected, f"status 0 and {expected.split()}", resumed.describe_result()
    # A refusal is acceptable, if the checkpoint directory still suffices with a new run directory.
    print("reprise checkpoints:", scenario.run_reprise("checkpoints", "--run-directory", "case-a").describe_result())
    retry = scenario.run_reprise(
        "run",
        "--nodes",
        3,
        "--run-directory",
        "new",
        "--checkpoint-directory",
        "case-a",
        "--resume",
        "--",
        *program,
        timeout_seconds=20,
    )
    print("resume with a new run directory:", retry.describe_result())
    names_after = [entry["name"] for entry in scenario.list_checkpoints("case-a")]
    is_correct = resumed.status is not None and retry.status == 0 and retry.output == expected
    return (
        is_correct,
        f"{expected.split()} from case-a, which had {names_before}",
        (
            f"status {resumed.status}, then status {retry.status} with a new run directory, and the checkpoints"
            f" {names_after}"
        ),
    )


run_scenario(run_steps)
