"""Bug: A branch reads and keeps another branch's version of the run's first output (status 0).

Trigger: `main` creates the output directory. The first run writes out/mesh.txt once, before the checkpoint. A branch
overwrites it in step 15. A second branch from the same checkpoint reads it in step 12. There is no fault.

Control: `main` leaves the creation of the directory to the runtime.
"""

from harness.comparison import compare_results, run_program, run_reference_program
from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

BRANCH_OPTIONS = "--nodes 2 --resume-from spin-up"


def check_scenario(scenario: Scenario) -> Verdict:
    model = scenario.build_program("model.cpp")
    policy = "implicit" if scenario.is_control else "mkdir"
    command = [model, "0", "12", policy]
    expected = run_reference_program(scenario, command)
    first = run_program(scenario, [model, "0", "0", policy], "--nodes 2")
    second = run_program(scenario, [model, "15", "0", policy], BRANCH_OPTIONS, previous=first)
    require(first.status == second.status == 0, f"the runs ended with status {first.status} and {second.status}")
    return compare_results(expected, run_program(scenario, command, BRANCH_OPTIONS, previous=first))


run_scenario(check_scenario)
