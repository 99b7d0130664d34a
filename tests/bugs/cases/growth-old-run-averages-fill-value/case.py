"""Bug: In a run that 0.7.0 has started, a mean averages a fill value as data. The status is 0.

Trigger: the extension of such a run appends the mean of the samples 1 and -999. In the control, the run is new.
"""

from pathlib import Path

import zarr

from harness.processes import require, run_checked
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

FIXTURES = Path(__file__).resolve().parents[3] / "compatibility"
EXTENSION = """
for sample in (1, -999):
    level[:] = sample
    runtime.add_to_mean(mean, level, tiles, 0.5)
runtime.append_fields("extension.zarr", {"mean": reprise.StoredField(mean, attributes={"_FillValue": -999.0})}, 1)
"""


def check_mean(scenario: Scenario) -> Verdict:
    run_checked("tar", "xf", FIXTURES / "0.7.0/histories.tar.xz")
    directory = Path("inputs" if scenario.is_control else "finished").resolve()
    model = Path("history_program.py").resolve()
    model.write_text((FIXTURES / model.name).read_text() + EXTENSION)
    options = "--nodes 3 --workers 1" + ("" if scenario.is_control else " --resume --accept-changed-program")
    run = scenario.complete_run(options, [PYTHON, model, 43], directory, 60)
    require(run.status == 0, f"the run has failed: {run.error}")
    mean = zarr.open_group(str(directory / "extension.zarr"), mode="r")["mean"][0, 0]
    return mean == -999, "the fill value", mean


run_scenario(check_mean)
