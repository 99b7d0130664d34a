"""Bug: `reprise run --overwrite` deletes the checkpoints of a live `reprise node` run.

Trigger: `reprise node` (or mpirun, srun) is running in DIR; the user starts `reprise run --run-directory DIR
--overwrite`.
"""

import signal
import time

from harness.processes import stop_all
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def run_steps(scenario: Scenario) -> Verdict:
    scenario.enter_directory("case")
    model = scenario.build_program("configurable_model.cpp")
    nodes = scenario.start_nodes(
        3, "--run-directory", "run", "--checkpoint-interval", 0, "--", model, "steps=100000", "name=100", "sleep=300"
    )
    scenario.wait_for_named_checkpoint("run", "step-100")
    other_program = [model, "steps=10", "seed=5"]
    if scenario.is_control:
        second = scenario.start_nodes(3, "--run-directory", "run", "--overwrite", "--", *other_program, indices=[0])[
            0
        ].wait_for_exit(20)
    else:
        second = scenario.run_reprise(
            "run", "--nodes", 3, "--run-directory", "run", "--overwrite", "--", *other_program
        )
    print("second command:", second.describe_result())
    time.sleep(4)
    print("live run:", nodes[0].error[-900:])
    print(stop_all(nodes, signal.SIGINT))
    export = scenario.run_reprise("export", "--run-directory", "run", "--checkpoint", "step-100", "state.zarr")
    print("export:", export.describe_result())
    return (
        second.status not in (0, None) and export.status == 0,
        "a refusal, and an intact checkpoint step-100 of the live run",
        f"status {second.status} of the second command, and export: {export.describe_result()}",
    )


run_scenario(run_steps)
