"""Bug: A second thread of the program reads the previous version of an output.

Trigger: `main` waits for the task that writes `gauge.txt`, and then reads the file through `std::async(...).get()`.
The control reads on the calling thread.
"""


from harness.runs import LocalRun, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict, select_outcome


def check_scenario(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("program.cpp"), "deferred" if scenario.is_control else "thread"]
    expected_lines = [f"total {sum(range(1, 21))}"]
    run = LocalRun(scenario)
    status = run.run_to_end(["--nodes", "3"], command)
    lines = run.read_lines()
    is_refused = not scenario.is_control and status == 1 and "gauge.txt" in run.launcher.error
    return (
        select_outcome(status == 0 and lines == expected_lines, is_refused),
        expected_lines,
        format_outcome(run, status, lines),
    )


run_scenario(check_scenario)
