"""Bug: The program of rank 0 keeps about 2 KB for each output on a shared file system, for the rest of the run (T4).

0.7.0 forgot such an output once it was published. Its growth was that of the agent alone.
Trigger: A local run writes 40,000 outputs. In the control, they have only 1,000 paths.
Cause: OutputCatalog::mark_shared() keeps each version in the catalog, in case a machine without the directory joins.
That also applies to a local run, which no machine can join.
"""

import json

from harness.processes import require, run_checked
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

MAX_PEAK_MEGABYTES = 75


def check_memory(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("output_model.cpp"), 400, 10 if scenario.is_control else 400]
    directory = scenario.create_directory("work")
    run_checked("mount", "-t", "tmpfs", "tmpfs", directory)
    options = "--nodes 2 --workers 1 --checkpoint-interval 1 --report report.json"
    process = scenario.complete_run(options, command, directory, 200)
    require(process.status == 0, f"the run failed: {process.describe_result()}")
    megabytes = json.loads((directory / "report.json").read_text())["peak_rss_bytes"] // 10**6
    return megabytes <= MAX_PEAK_MEGABYTES, f"a peak of at most {MAX_PEAK_MEGABYTES} MB", f"{megabytes} MB"


run_scenario(check_memory)
