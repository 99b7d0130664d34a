"""Bug: Known bug 1.4: another process sees the old content through its mapping.

Trigger: a child process has `state.txt` mapped; the parent updates it in place and signals through shared memory.
The run must stop before that write. The control reads with `read`.
"""


from harness.runs import LocalRun, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("program.cpp"), "read" if scenario.is_control else "mapping"]
    files = {"state.txt": "old\n"}
    expected_lines, _ = scenario.run_reference(command, files)
    run = LocalRun(scenario, files)
    status = run.run_to_end(["--nodes", "2"], command)
    lines = run.read_lines()
    if scenario.is_control:
        return (status, lines) == (0, expected_lines), expected_lines, format_outcome(run, status, lines)
    message = "writes to state.txt, which another process of the program has mapped"
    return (status, lines) == (1, []) and message in run.read_error(), message, format_outcome(run, status, lines)


run_scenario(check_scenario)
