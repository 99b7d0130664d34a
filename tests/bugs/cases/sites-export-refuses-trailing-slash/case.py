"""Bug: `reprise export DIR state.zarr/` fails with "cannot rename: Invalid argument", and leaves an empty directory.

Trigger: the path of a new store ends with a slash, which `save_fields` accepts. The control omits the slash.
"""

from harness.processes import require
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

PROGRAM = """import reprise
runtime = reprise.Runtime()
runtime.create_field("height", runtime.create_partition(8, 2))
runtime.wait(runtime.request_checkpoint())
"""


def run_steps(scenario: Scenario) -> Verdict:
    run = scenario.complete_run("--nodes 1", [PYTHON, "-c", PROGRAM], scenario.directory)
    require(run.status == 0, f"the run failed: {run.describe_result()}")
    store_path = "state.zarr" if scenario.is_control else "state.zarr/"
    export = scenario.run_reprise("export", "--run-directory", "run", store_path)
    return export.status == 0, "status 0", export.describe_result()


run_scenario(run_steps)
