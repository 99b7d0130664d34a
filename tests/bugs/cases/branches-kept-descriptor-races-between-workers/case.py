"""Bug: With several workers, a task reads another launch's snapshot through a descriptor that tasks keep (status 0).

Trigger: Before each index launch, `main` rewrites table.bin in place. Tasks `pread` it through one descriptor.

Control: Each task opens the file.
"""

from harness.comparison import run_reference_program
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    model = scenario.build_program("kept_table_model.cpp")
    command = [model, "rewrite", "100", "200", *(["reopen"] if scenario.is_control else [])]
    expected = run_reference_program(scenario, command, "--sequential")
    directory = scenario.create_directory("work")
    actual = scenario.complete_run("--nodes 1 --workers 4", command, directory)
    return actual.result == (0, expected.output), f"status 0, {expected.output[-120:]!r}", actual.describe_result()


run_scenario(check_scenario)
