"""Bug: An exception that leaves `with reprise.Runtime()` saves a `final` checkpoint.

Control: only the endings that must save it.
"""

from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

PROGRAM = """
import code, sys, reprise
def get_one() -> int: return 1
runtime = reprise.Runtime()
runtime.launch(get_one)
"""
NORMAL_ENDINGS = ["with runtime: sys.exit(0)", "code.InteractiveInterpreter().runsource('1 / 0')"]
FAILING_ENDINGS = ["with runtime: 1 / 0", "1 / 0"]


def has_final_checkpoint(scenario: Scenario, index: int, ending: str) -> bool:
    directory = scenario.create_directory(f"work-{index}")
    options = "--sequential --checkpoint-interval 60" if index % 2 else "--nodes 2 --workers 1"
    scenario.complete_run(options, [PYTHON, "-c", PROGRAM + ending], directory)
    return any(entry["name"] == "final" for entry in scenario.list_checkpoints(directory / "run"))


def check_endings(scenario: Scenario) -> Verdict:
    endings = NORMAL_ENDINGS + ([] if scenario.is_control else FAILING_ENDINGS)
    actual = [ending for index, ending in enumerate(endings) if has_final_checkpoint(scenario, index, ending)]
    return actual == NORMAL_ENDINGS, f"a final checkpoint after {NORMAL_ENDINGS}", actual


run_scenario(check_endings)
