"""Bug: An input that tasks keep open for updating, or mapped, never shows what `main` later writes to it (status 0).

Trigger: flux.txt exists before the run, and `main` overwrites it while earlier tasks are unfinished.

Control: Each task opens the file.
"""

from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

EXPECTED_OUTPUT = "1 1 3 4\n"
PARALLEL_OPTIONS = "--nodes 2 --workers 3"
VARIANTS = [
    ("descriptor", PARALLEL_OPTIONS),
    ("deferred", PARALLEL_OPTIONS),
    ("mapping", PARALLEL_OPTIONS),
    ("deferred", "--sequential"),
]


def check_variants(scenario: Scenario) -> Verdict:
    model = scenario.copy_source("model.py")
    for index, (kind, options) in enumerate(VARIANTS):
        directory = scenario.create_directory(f"work-{index}")
        (directory / "flux.txt").write_text("1")
        actual = scenario.complete_run(options, [PYTHON, model, kind, *["control"] * scenario.is_control], directory)
        if actual.result != (0, EXPECTED_OUTPUT):
            return False, f"{EXPECTED_OUTPUT!r} for {kind} with {options}", actual.describe_result()
    return True, EXPECTED_OUTPUT, EXPECTED_OUTPUT


run_scenario(check_variants)
