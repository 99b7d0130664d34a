"""Bug: Known bug 1.4: another process sees the old content through its mapping.

Trigger: a child process has `state.txt` mapped; the parent updates it in place and signals through shared memory.
The control reads with `read`.
"""


from harness.runs import LocalRun, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict, select_outcome


def check_scenario(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("program.cpp"), "read" if scenario.is_control else "mapping"]
    files = {"state.txt": "old\n"}
    expected_lines, _ = scenario.run_reference(command, files)
    run = LocalRun(scenario, files)
    status = run.run_to_end(["--nodes", "2"], command)
    lines = run.read_lines()
    is_refused = not scenario.is_control and status == 1 and "state.txt" in run.read_error()
    return (
        select_outcome(status == 0 and lines == expected_lines, is_refused),
        expected_lines,
        format_outcome(run, status, lines),
    )


run_scenario(check_scenario)
