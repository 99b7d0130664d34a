"""Bug: After recoveries, a directory of `mktemp -d` lacks the outputs before the checkpoints.

Trigger: a script runs the model below such a directory, and compresses the outputs. Rank 0 is killed twice.
The run must stop before that, since the nodes' names differ. Control: the directory has a fixed name.
"""

from harness.comparison import compare_results, run_program, run_reference_program
from harness.processes import Process
from harness.refusals import check_directory_refusal
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_results(scenario: Scenario) -> Verdict:
    creation = "mkdir -m 700 work && echo work" if scenario.is_control else "mktemp -d -p ."
    script = f"""directory=$({creation}); mkdir $directory/case; cd $directory/case
        cp {scenario.copy_source("snapshots.py")} model.py; {PYTHON} model.py; gzip -n out/*
        cd ../..; mv $directory results; find results -type f | wc -l"""
    command = ["bash", "-ec", script]

    def kill_rank_zero(launcher: Process, run_directory: str) -> None:
        for position in 40, 240:
            scenario.wait_for_checkpoint(run_directory, position)
            scenario.signal_program(run_directory, 0)

    options = "--nodes 2 --checkpoint-interval 0.2"
    if not scenario.is_control:
        return check_directory_refusal(run_program(scenario, command, options))
    expected = run_reference_program(scenario, command)
    return compare_results(expected, run_program(scenario, command, options, None, kill_rank_zero, 90))


run_scenario(check_results)
