"""Bug: Wide reads of a stream that tasks keep open show an outdated version of a file. The status is 0.

Trigger: A task opens table.txt. `main` rewrites it, and a second task calls `fgetwc`, `fwscanf` or a variant of them.

Control: That task calls `fgetc`.
"""

from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

FUNCTION_NAMES = ["fgetwc", "fgetwc_unlocked", "fgetws_unlocked", "__fgetws_chk", "fwscanf", "__isoc99_fwscanf",
                  "fgetc_unlocked"]


def check_reads(scenario: Scenario) -> Verdict:
    model = scenario.copy_source("model.py")
    results = {name: scenario.complete_run("--nodes 2 --workers 3", [PYTHON, model, name],
                                           scenario.create_directory(name)).result
               for name in (["fgetc"] if scenario.is_control else FUNCTION_NAMES)}
    expected = (0, "character 9\n")
    return set(results.values()) == {expected}, f"{expected} from each function", str(results)


run_scenario(check_reads)
