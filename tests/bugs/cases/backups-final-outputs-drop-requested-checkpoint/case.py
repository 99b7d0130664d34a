"""Bug: A finished run cannot be extended, although it calls `request_checkpoint()` directly after its last step.

Trigger: the outputs after that call are over 1% of the tasks, and last for several checkpoint intervals. In the
control, the run has 100 times as many steps.
"""

from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict, select_outcome

FILE_COUNT = 24


def check_extension(scenario: Scenario) -> Verdict:
    program = scenario.build_program("report_model.cpp")
    case = scenario.create_directory("case")
    step_count = 10000 if scenario.is_control else 100
    options = "--nodes 2 --workers 1 --checkpoint-interval 0.5"
    require(scenario.complete_run(options, [program, step_count, FILE_COUNT], case, 90).status == 0, "the run failed")
    process = scenario.complete_run(f"{options} --resume", [program, 2 * step_count, FILE_COUNT], case, 90)
    expected = (0, f"state {2 * step_count}\n")
    return select_outcome(process.result == expected, process.status == 1), expected, process.describe_result()


run_scenario(check_extension)
