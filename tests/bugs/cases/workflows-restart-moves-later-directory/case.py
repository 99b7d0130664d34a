"""Bug: After a recovery, the archive of the previous job's outputs has a directory that only this run has created.

Trigger: `main` renames `output` to `previous`, and then saves `output/daily/level.zarr`, whose directories the runtime
creates. Rank 0 is killed before the next checkpoint. The journal has no entry for `output/daily`, so the repeated
rename takes it for an original, moves it, and the program lists it in `previous`.
"""

from pathlib import Path

from harness.comparison import compare_results, run_program, run_reference_program
from harness.processes import Process, wait_until
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.trees import write_tree
from harness.verdict import Verdict


def write_previous_outputs(directory: Path) -> None:
    write_tree(directory, {"output/monthly/means.csv": "1,2\n"})


def check_archive(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("model.py")]

    def kill_rank_zero(launcher: Process, run_directory: str) -> None:
        wait_until(lambda: "volume" in launcher.output, "the first line")
        scenario.signal_program(run_directory, 0)

    expected = run_reference_program(scenario, command, prepare=write_previous_outputs)
    fault = None if scenario.is_control else kill_rank_zero
    actual = run_program(scenario, command, "--nodes 2 --checkpoint-interval 60", write_previous_outputs, fault, 60)
    return compare_results(expected, actual)


run_scenario(check_archive)
