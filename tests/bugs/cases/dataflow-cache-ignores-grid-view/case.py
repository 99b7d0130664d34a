"""Bug: `get_cached` returns a stale object after the cells of a `ReadGrid` input have changed. The status is 0.

Promises: L11, R1, B1.
Trigger: a C++ task passes a view of a grid to `get_cached`, as kernels.md does with a `Read` view.
Cause: a GridView is no contiguous range, but is trivially copyable. So detail::get_input_bytes hashes its pointer and
its bounds instead of its cells. The result also depends on the view's address, and so on recoveries and migrations.

Control: the task calls the builder directly.
"""

from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

EXPECTED_LINES = ["16", "8", "4", "2"]


def check_cache(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("column_model.cpp"), "control" if scenario.is_control else "trigger"]
    run = scenario.complete_run("--nodes 2 --workers 1", command, scenario.create_directory("work"))
    lines = run.output.split()
    return run.status == 0 and lines == EXPECTED_LINES, f"status 0 and {EXPECTED_LINES}", f"{run.status} and {lines}"


run_scenario(check_cache)
