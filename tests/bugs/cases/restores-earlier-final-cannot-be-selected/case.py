"""Bug: After a shorter run from an earlier checkpoint, the kept `final` of the first run cannot be exported or resumed.

Trigger: no fault. A run finishes at step 30, and a run from step 10 finishes at step 17. Both checkpoints are listed as
`final`. The control omits the second run.
"""

import json

from harness.branching import Model
from harness.scenario import Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict


def check_export(scenario: Scenario) -> Verdict:
    model = Model(scenario)
    case = scenario.create_directory("case")
    model.complete_run(case, "", "name=10 last_name=10 steps=30")
    task_count = scenario.list_checkpoints(case / "run")[0]["position"]
    if not scenario.is_control:
        model.complete_run(case, "--resume-from step-10", "name=10 last_name=10 steps=17")
    checkpoints = scenario.list_checkpoints(case / "run")
    exported_counts = {}
    for name in sorted({entry["name"] for entry in checkpoints} | {f"task-{task_count}"}):
        export = scenario.run_reprise("export", "--run-directory", case / "run", "--checkpoint", name, f"{name}.zarr")
        if export.status == 0:
            exported_counts[name] = json.loads(read_text(f"{name}.zarr/.zattrs"))["task_count"]
    listing = [(entry["name"], entry["position"]) for entry in checkpoints]
    actual = f"the listing {listing}, and the exports {exported_counts}"
    return task_count in exported_counts.values(), f"a name that exports task {task_count}", actual


run_scenario(check_export)
