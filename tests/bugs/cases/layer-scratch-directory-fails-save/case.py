"""Bug: `save_fields` on several nodes fails in a directory of `mktemp -d`, since each node stages its chunks in its
own. The run must stop and name the directories.

Control: the directory has a fixed name.
"""

from harness.comparison import compare_results, run_program, run_reference_program
from harness.refusals import check_directory_refusal
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

MODEL = """import reprise
runtime = reprise.Runtime()
runtime.save_fields("state.zarr", {"level": runtime.create_field("level", runtime.create_partition(600000, 3))})
"""


def check_store(scenario: Scenario) -> Verdict:
    creation = "mkdir -m 700 work && echo work" if scenario.is_control else "mktemp -d -p ."
    script = f"directory=$({creation}); (cd $directory; {PYTHON} -c '{MODEL}'); mv $directory results"
    command = ["bash", "-ec", script]
    expected = run_reference_program(scenario, command)
    actual = run_program(scenario, command, "--nodes 3 --spares 1")
    return compare_results(expected, actual) if scenario.is_control else check_directory_refusal(actual)


run_scenario(check_store)
