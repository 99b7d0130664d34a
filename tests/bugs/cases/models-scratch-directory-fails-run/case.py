"""Bug: A model with output files cannot run in a directory of `mktemp -d`, or one that is named by the process id.

Trigger: a job script enters such a directory, runs the model and renames the directory. There is no fault. Each node
resolves the relative output paths in a directory of its own, so a publication fails with a misleading message.
The run must stop and name the directories.
"""

from harness.comparison import compare_results, run_program, run_reference_program
from harness.refusals import check_directory_refusal
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_results(scenario: Scenario) -> Verdict:
    creation = "mkdir -m 700 work && echo work" if scenario.is_control else "mktemp -d -p ."
    model = f"{PYTHON} {scenario.copy_source('snapshots.py')}"
    command = ["bash", "-ec", f'directory=$({creation}); (cd "$directory"; {model}); mv "$directory" results']
    actual = run_program(scenario, command, "--nodes 2")
    if not scenario.is_control:
        return check_directory_refusal(actual)
    return compare_results(run_reference_program(scenario, command), actual)


run_scenario(check_results)
