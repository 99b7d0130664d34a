"""Bug: After --resume-from, a return to a later checkpoint ends with old versions of overwritten outputs.

Trigger: a run overwrites `latest.txt` and `state.zarr` every 50 steps. `--resume-from step-100`, SIGTERM, and then
`--resume-from step-600`. No fault. A plain `--resume` does the same if Ctrl-C ended the second command within about
a second, before it committed step-100 again (seen in a random sequence).
"""

import json
import signal
from pathlib import Path

from harness.processes import require, wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def read_outputs(directory):
    paths = [directory / "out/latest.txt", directory / "out/state.zarr/.zattrs", directory / "out/state.zarr/state/0"]
    return [path.read_bytes() for path in paths]


def run_steps(scenario: Scenario) -> Verdict:
    scenario.enter_directory("case")
    model = scenario.build_program("configurable_model.cpp")
    program = [model, "steps=600", "name=100", "file=50", "store=50", "sleep=200"]
    scenario.run_sequential([*program, "sleep=0"])
    expected = read_outputs(scenario.directory / "reference")
    options = ["run", "--nodes", 3, "--run-directory", "run"]
    first = scenario.run_reprise(*options, "--", *program, timeout_seconds=40)
    require(first.status == 0 and read_outputs(Path()) == expected, f"the first run failed: {first.describe_result()}")
    if not scenario.is_control:
        # The operator goes back to step 100, and then stops that command.
        second = scenario.start_reprise(*options, "--resume-from", "step-100", "--", *program)
        wait_until(lambda: not Path("out/latest.txt").read_text().startswith("step 600"), "a rewritten output", 30)
        second.send_signal(signal.SIGTERM)
        require(second.wait_for_exit().status == 143, f"the second run did not stop: {second.describe_result()}")
    last = scenario.run_reprise(*options, "--resume-from", "step-600", "--", *program)
    print(last.error)
    outputs = read_outputs(Path())
    return (
        last.status == 0 and outputs == expected,
        f"status 0, latest.txt with {expected[0]} and the store of step 600",
        f"status {last.status}, latest.txt with {outputs[0]} and a store with the attributes {json.loads(outputs[1])}",
    )


run_scenario(run_steps)
