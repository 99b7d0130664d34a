"""Bug: A resume from an earlier checkpoint reads an older version of an output than that checkpoint has.

Trigger: `--output-location coordinator`. The version before the checkpoint is large, so the next one is delivered
first. In the control, it is small, and `main` waits for it.
"""

from harness.processes import require
from harness.runs import LocalRun, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    program = scenario.build_program("file_operations.cpp")
    versions = ["out a", "size a"] if scenario.is_control else ["large a"]
    start = [program, 0, "out a", "size a", *versions, "checkpoint first"]
    expected_lines, _ = scenario.run_reference([*start, "read a"], is_sequential=True)
    run = LocalRun(scenario)
    options = ["--nodes", 3, "--output-location", "coordinator", "--checkpoint-interval", 1000]
    require(run.run_to_end(options, [*start, "out a", "size a", "checkpoint second"]) == 0, "the first run failed")
    status = run.run_to_end([*options, "--resume-from", "first"], [*start, "read a"])
    lines = run.read_lines()[-1:]
    return status == 0 and lines == expected_lines[-1:], expected_lines[-1], format_outcome(run, status, lines)


run_scenario(check_scenario)
