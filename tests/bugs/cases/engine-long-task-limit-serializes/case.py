"""Bug: Promises: T7 (issuing blocks at 8,192 operations in flight); a regression from the release 3920f81.

Trigger: plain use, one node with 8 workers. Each step has 65 short tasks and one independent task of 1.5 s. The
control runs tasks of 100 ms that are all adjacent in the stream.
"""

import statistics

from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

MIN_CONCURRENCY = 2


def check_concurrency(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("model.cpp"), "steps" if scenario.is_control else "diagnostic"]
    process = scenario.complete_run("--nodes 1 --workers 8", command, scenario.directory, 60)
    require(process.status == 0, process.describe_result())
    counts = [int(line.split()[1]) for line in process.error.splitlines() if line.startswith("running ")]
    require(len(counts) == (16 * 24 if scenario.is_control else 16), f"{len(counts)} long tasks have run")
    concurrency = statistics.harmonic_mean(counts)
    return concurrency >= MIN_CONCURRENCY, f"at least {MIN_CONCURRENCY} long tasks at once", f"{concurrency:.1f}"


run_scenario(check_concurrency)
