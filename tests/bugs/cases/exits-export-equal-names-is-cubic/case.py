"""Bug: `reprise export` takes cubic time in the count of fields with one name, and seems to hang.

Trigger: no fault. The program has 5,000 fields named `state`. The control gives each field its own name.
"""

import resource

from harness.processes import require, run_checked
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

FIELD_COUNT = 5000
MAX_CPU_SECONDS = 20


def limit_cpu_time() -> None:
    resource.setrlimit(resource.RLIMIT_CPU, (MAX_CPU_SECONDS, MAX_CPU_SECONDS))


def check_export(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("model.py"), FIELD_COUNT, "state{}" if scenario.is_control else "state"]
    run = scenario.complete_run("--nodes 1 --workers 1", command, scenario.directory, 60)
    require(run.status == 0, f"the run failed: {run.describe_result()}")
    run_checked("mount", "-t", "tmpfs", "tmpfs", scenario.create_directory("exports"))  # Each array is synced.
    arguments = ["export", "--run-directory", "run", "--checkpoint", "filled", "exports/state.zarr"]
    export = scenario.run_reprise(*arguments, timeout_seconds=100, preexec_fn=limit_cpu_time)
    return export.status == 0, f"status 0 within {MAX_CPU_SECONDS} s of CPU time", export.describe_result()


run_scenario(check_export)
