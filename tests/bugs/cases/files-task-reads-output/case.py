"""Bug: A task reads a stale version of an earlier task's output file.

Trigger: a task writes the output `boundary.txt`. `main` WAITS for its future, and then launches tasks that read the
file. In the control, `main` also calls `exists` on it.
"""


from harness.runs import LocalRun, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict, select_outcome


def check_scenario(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("program.cpp"), "stat" if scenario.is_control else "none"]
    expected_lines = [f"total {3 * sum(range(1, 21))}"]  # --sequential has the same race.
    run = LocalRun(scenario)
    status = run.run_to_end(["--nodes", "3"], command)
    lines = run.read_lines()
    is_refused = not scenario.is_control and status == 1 and "boundary.txt" in run.launcher.error
    return (
        select_outcome(status == 0 and lines == expected_lines, is_refused),
        expected_lines,
        format_outcome(run, status, lines),
    )


run_scenario(check_scenario)
