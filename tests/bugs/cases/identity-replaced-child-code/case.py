"""Bug: A resume accepts a rebuilt child executable, or a rebuilt library that a task loads only briefly.

Trigger: ./factor is rebuilt with another value before a run is extended. The control rebuilds it unchanged.
"""

from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def extend_run(scenario: Scenario, kind: str) -> str:
    directory = scenario.create_directory(kind)
    flags = ["-shared", "-fPIC"] if kind == "library" else []
    for step_count, factor, option in ((1, 2, ""), (2, 2 if scenario.is_control else 3, "--resume")):
        output = directory / "factor"
        scenario.build_program("factor.c", f"-DFACTOR={factor}", *flags, output=output, is_linked_with_reprise=False)
        process = scenario.complete_run(f"--nodes 2 --workers 1 {option}", ["../model", kind, step_count], directory)
        require(option or process.status == 0, f"the first run failed: {process.describe_result()}")
    return "refused" if process.status == 1 and "factor" in process.error else process.output.strip()


def check_refusals(scenario: Scenario) -> Verdict:
    scenario.build_program("model.cpp")
    results = [extend_run(scenario, kind) for kind in ("program", "library")]
    expected = ["4" if scenario.is_control else "refused"] * 2
    return results == expected, expected, results


run_scenario(check_refusals)
