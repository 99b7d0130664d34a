"""Bug: `print *, reprise_compute_checksum()` hangs for ever if an OpenMP thread of a pending task prints.

Trigger: `--task-threads 2`. The control has one thread for each task.
"""

from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_print(scenario: Scenario) -> Verdict:
    program = scenario.build_program("model.f90", "-g", "-fopenmp")
    options = f"--nodes 1 --workers 1 --task-threads {1 if scenario.is_control else 2}"
    result = scenario.complete_run(options, [program], scenario.create_directory("work"), 20)
    return result.status == 0 and len(result.output.splitlines()) == 2, "status 0 and 2 lines", result.describe_result()


run_scenario(check_print)
