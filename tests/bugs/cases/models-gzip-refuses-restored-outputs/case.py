"""Bug: After --resume, `gzip out/*` fails with "has 1 other link" for the outputs that the run has restored.

Trigger: a job script compresses the outputs after the model, and the finished run is extended. An interruption after
the compression has the same effect. The resume puts the removed outputs back as hard links to `file-versions/`.
The control passes `--force` to gzip.
"""

from harness.comparison import run_program, run_reference_program
from harness.processes import require
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.trees import describe_difference
from harness.verdict import Verdict


def check_files(scenario: Scenario) -> Verdict:
    options = "-n --force" if scenario.is_control else "-n"
    command = ["bash", "-c", f"{PYTHON} {scenario.copy_source('extendable.py')} $0 && gzip {options} out/*"]
    expected = run_reference_program(scenario, [*command, 60])
    first = run_program(scenario, [*command, 30], "--nodes 2")
    require(first.status == 0, f"the first run ended with status {first.status}")
    actual = run_program(scenario, [*command, 60], "--nodes 2 --resume", previous=first)
    return (
        (actual.status, actual.files) == (0, expected.files),
        "status 0 and equal files",
        f"status {actual.status} and {describe_difference(expected.files, actual.files)}",
    )


run_scenario(check_files)
