"""Bug: A job script hangs when it copies the outputs from a directory of `mktemp -d`.

Trigger: the script enters such a directory, runs a model whose outputs rank 0 writes, and copies them back. There is
no fault. On node 1, `cp` waits for outputs in that node's own directory, and neither the log nor the status says so.
The run must stop and name the directories.
"""

from harness.comparison import compare_results, run_program, run_reference_program
from harness.refusals import check_directory_refusal
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_results(scenario: Scenario) -> Verdict:
    creation = "mkdir work && echo work" if scenario.is_control else "mktemp -d -p ."
    model = f"{PYTHON} {scenario.copy_source('whole_snapshots.py')}"
    script = f'directory=$({creation}); (cd "$directory"; {model}); cp -r "$directory/out" .; rm -r "$directory"'
    command = ["bash", "-ec", script]
    actual = run_program(scenario, command, "--nodes 2")
    if not scenario.is_control:
        return check_directory_refusal(actual)
    return compare_results(run_reference_program(scenario, command), actual)


run_scenario(check_results)
