"""Bug: A recovery deletes input files that the program never removes, and the run ends with status 0.

Trigger: `main` replaces its local copy of a directory tree by a link to the archive, with `shutil.rmtree("forcing")`
and `os.symlink("archive", "forcing")`, and is killed before the next checkpoint. In the repeat, `locate_directory`
opens the real `forcing/tides` through the link of the failed epoch, so `rmtree` lists and empties `archive/tides`.
"""

from pathlib import Path

from harness.comparison import compare_results, run_program, run_reference_program
from harness.processes import Process, wait_until
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.trees import write_tree
from harness.verdict import Verdict


def write_forcing(directory: Path) -> None:
    paths = ["forcing/tides/2023.csv", "archive/tides/2023.csv", "archive/tides/2024.csv"]
    write_tree(directory, {path: f"rows of {path}\n" for path in paths})


def check_archive(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("model.py")]

    def kill_rank_zero(launcher: Process, run_directory: str) -> None:
        wait_until(lambda: "linked" in launcher.output, "the line 'linked'")
        scenario.signal_program(run_directory, 0)

    expected = run_reference_program(scenario, command, prepare=write_forcing)
    fault = None if scenario.is_control else kill_rank_zero
    actual = run_program(scenario, command, "--nodes 2 --checkpoint-interval 60", write_forcing, fault, 60)
    return compare_results(expected, actual)


run_scenario(check_archive)
