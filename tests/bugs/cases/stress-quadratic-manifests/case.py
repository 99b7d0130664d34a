"""Bug: Checkpoint storage grows with the square of the number of kept checkpoints.

Trigger: `--keep-checkpoints 240` instead of 40 (or named checkpoints) on 12 nodes, with 96 bytes of field data.
"""


from harness.processes import ScenarioError
from harness.runs import select_error
from harness.scenario import Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict


def check_product(scenario: Scenario) -> Verdict:
    model = scenario.build_program("model.cpp")
    work = scenario.create_directory("work")
    bytes_by_count = {}
    for checkpoint_count in (40, 240):
        run_directory = work / f"run-{checkpoint_count}"
        command = [
            scenario.reprise,
            "run",
            "--nodes",
            "12",
            "--run-directory",
            run_directory,
            "--quiet",
            "--checkpoint-interval",
            "0",
            "--keep-checkpoints",
            40 if scenario.is_control else checkpoint_count,
            "--",
            model,
            checkpoint_count,
        ]
        if scenario.start_process(command, work, "run").wait_for_exit(20 + checkpoint_count * 0.8).status != 0:
            raise ScenarioError("the run has failed: " + select_error(read_text("run.stderr")))
        bytes_by_count[checkpoint_count] = sum(
            path.stat().st_size for path in (run_directory / "node-0/checkpoints").iterdir()
        )
    factor = bytes_by_count[240] / bytes_by_count[40]
    return (
        factor < 12,
        "that 6 times the checkpoints take under 12 times the space on node 0",
        (
            f"{factor:.1f} times ({bytes_by_count[40]} and {bytes_by_count[240]} bytes, for 96 bytes of field data in"
            " each)"
        ),
    )


run_scenario(check_product)
