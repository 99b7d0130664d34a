"""Bug: Promises: X4 (a task sees files as at its launch), R12 (a true splittable declaration changes no result), R1,
B1. SILENT WRONG ANSWER, status 0.

Trigger: plain use, no fault, one node suffices. `main` rewrites a small file before each step, and a splittable
task on a tile of 128 KiB or

--control uses tiles too small for a wavefront.
"""


from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_file_versions(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("splittable_file.cpp", "-O2"), 16 if scenario.is_control else 256]
    expected = f"level {sum(range(1, 11))}\n"
    for node_count, worker_count in [(1, 1), (2, 1), (1, 3), (2, 2)]:
        options = f"--nodes {node_count} --workers {worker_count} --overwrite"
        run = scenario.complete_run(options, command, scenario.directory, 20)
        if run.result != (0, expected):
            return False, f"status 0, {expected}", f"{run.describe_result()} with {options}"
    return True, f"status 0, {expected}", "that in 4 configurations"


run_scenario(check_file_versions)
