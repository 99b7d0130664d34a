"""Bug: `--resume` refuses an unchanged inline Python program whose helper has a default that differs between processes.

Trigger: `def log_progress(text, start_time=time.time())`, which only prints to standard error. The control has 0.0.
"""

from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

SOURCE = """
import sys, time, reprise
def log_progress(text, start_time=DEFAULT):
    print(text, time.time() - start_time, file=sys.stderr)
def add_one(tile: reprise.ReadWrite) -> float:
    log_progress("add_one")
    tile += 1
    return float(tile.sum())
runtime = reprise.Runtime()
tiles = runtime.create_partition(1, 1)
tile = runtime.create_field("level", tiles)[tiles[0]]
for step in range(3):
    total = runtime.launch(add_one, tile)
    runtime.wait(runtime.request_checkpoint())
print(runtime.wait(total))
"""


def check_runs(scenario: Scenario) -> Verdict:
    command = [PYTHON, "-c", SOURCE.replace("DEFAULT", "0.0" if scenario.is_control else "time.time()")]
    results = []
    for node_count in [1, 2]:
        directory = scenario.create_directory(f"work-{node_count}")
        for flag in ["", "--resume"]:
            options = f"--nodes {node_count} --workers 1 {flag}"
            results.append(scenario.complete_run(options, command, directory))
    return all(result.status == 0 for result in results), "status 0", [result.describe_result() for result in results]


run_scenario(check_runs)
