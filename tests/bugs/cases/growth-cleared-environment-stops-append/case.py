"""Bug: `append_fields` and `save_fields` stop with "Invalid cross-device link" without the run's variables.

Trigger: the program clears its environment before it creates the runtime, and must still run on both nodes; or it is a
command of `main` with a runtime of its own. The control keeps the variables.
"""

from harness.processes import require
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.trees import describe_difference, read_tree
from harness.verdict import Verdict

MODEL = """
import os, subprocess, sys
if sys.argv[1] == "clear":
    os.environ.clear()
import reprise
runtime = reprise.Runtime()
level = runtime.create_field("level", runtime.create_partition(4, 2))
if sys.argv[1] == "command":
    variables = {"PYTHONPATH": os.environ["PYTHONPATH"], "PYTHONDONTWRITEBYTECODE": "1"}
    subprocess.run([*sys.orig_argv[:3], "keep"], env=variables, check=True)
else:
    for day in (1, 2, 3):
        level[:] = day
        runtime.append_fields("history.zarr", {"level": level}, day)
        runtime.save_fields("state.zarr", {"level": level})
runtime.wait(runtime.request_checkpoint())
"""


def check_stores(scenario: Scenario) -> Verdict:
    reference = scenario.create_directory("reference")
    process = scenario.start_process([PYTHON, "-c", MODEL, "keep"], reference).wait_for_exit(60)
    require(process.status == 0, f"the reference has failed: {process.error}")
    for mode in ["keep"] if scenario.is_control else ["clear", "command"]:
        directory = scenario.create_directory(mode)
        run = scenario.complete_run("--nodes 2 --workers 1", [PYTHON, "-c", MODEL, mode], directory)
        files = {name: data for name, data in read_tree(directory).items() if not name.startswith("run/")}
        if run.status != 0 or files != read_tree(reference):
            difference = describe_difference(read_tree(reference), files)
            return False, f"the stores of the reference under '{mode}'", f"{run.describe_result()}, {difference}"
        if not list(directory.glob("run/node-*/**/*.pack")):
            return False, f"a checkpoint under '{mode}'", "none"
    return True, "the stores of the reference", "those"


run_scenario(check_stores)
