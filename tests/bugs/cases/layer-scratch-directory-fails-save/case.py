"""Bug: `save_fields` on several nodes fails in a directory of `mktemp -d`, since each node stages its chunks in its
own.

Control: the directory has a fixed name.
"""

from harness.comparison import compare_results, run_program, run_reference_program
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
    return compare_results(expected, run_program(scenario, command, "--nodes 3 --spares 1"))


run_scenario(check_store)
