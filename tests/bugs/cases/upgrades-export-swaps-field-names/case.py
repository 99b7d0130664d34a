"""Bug: In an export, the array `tracer_2` holds another field than the only one with that name (status 0).

Trigger: no fault. The program has the fields `tracer`, `tracer` and `tracer_2`. The suffix of the repeated name takes
the name of the third field, which becomes `tracer_2_2`. The control repeats no name.
"""

import struct

from harness.processes import require
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def run_steps(scenario: Scenario) -> Verdict:
    names = ["tracer", "salinity" if scenario.is_control else "tracer", "tracer_2"]
    run = scenario.complete_run("--nodes 2", [PYTHON, scenario.copy_source("model.py"), *names], scenario.directory)
    require(run.status == 0, f"the run failed: {run.describe_result()}")
    export = scenario.run_reprise("export", "--run-directory", "run", "--checkpoint", "filled", "state.zarr")
    require(export.status == 0, f"reprise export failed: {export.describe_result()}")
    values = struct.unpack("<4d", (scenario.directory / "state.zarr/tracer_2/0").read_bytes())
    return values == (3.0,) * 4, "the value 3 in tracer_2", values


run_scenario(run_steps)
