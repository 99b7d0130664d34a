"""Bug: A successful run may have no `final` checkpoint, and `export --checkpoint final` then gives an earlier run's
state.

Trigger: an automatic checkpoint falls due while the program is in its last blocking call. Default interval, no
fault. Here that happens in the extension (100 to 200 steps) of a finished run with `--keep-checkpoints 5`.
"""

from pathlib import Path

from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def run_steps(scenario: Scenario) -> Verdict:
    scenario.enter_directory("case")
    program = scenario.build_program("count.cpp")
    options = ["run", "--nodes", 3, "--run-directory", "run", "--keep-checkpoints", 5]
    # The control has no automatic checkpoint during the last wait.
    options += ["--checkpoint-interval", 600] if scenario.is_control else []
    first = scenario.run_reprise(*options, "--", program, 100, 1)
    require(first.status == 0 and first.output == "100\n", f"the first run failed: {first.describe_result()}")
    longer = scenario.run_reprise(*options, "--resume", "--", program, 200, 20, timeout_seconds=40)
    require(longer.status == 0 and longer.output == "200\n", f"the longer run failed: {longer.describe_result()}")
    print(scenario.run_reprise("checkpoints", "--run-directory", "run").output)
    export = scenario.run_reprise("export", "--run-directory", "run", "--checkpoint", "final", "final.zarr")
    value = int.from_bytes(Path("final.zarr/state/0").read_bytes()[:8], "little") if export.status == 0 else None
    return value == 200, "the value 200 in the export of `final`", f"the value {value}, {export.describe_result()}"


run_scenario(run_steps)
