"""Bug: A recovery reads another namelist than the first epoch did, and the run mixes two parameter sets with status 0.

Trigger: `model.nml` is a symbolic link, which the user points at the next experiment's namelist during the run. Rank 0
is then killed. Inputs are recorded only under their resolved paths, so the new target is compared with nothing.
"""

import os
from pathlib import Path

from harness.comparison import compare_results, run_program, run_reference_program
from harness.processes import Process
from harness.scenario import Scenario, run_scenario
from harness.trees import write_tree
from harness.verdict import Verdict


def write_namelists(directory: Path) -> None:
    write_tree(directory, {"first.nml": "&physics rise = 1 /\n", "second.nml": "&physics rise = 1000 /\n"})
    (directory / "model.nml").symlink_to("first.nml")


def check_linked_input(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("model.f90")]

    def retarget_link_and_kill(launcher: Process, run_directory: str) -> None:
        scenario.wait_for_named_checkpoint(run_directory, "spin-up")
        if not scenario.is_control:
            link_path = Path(run_directory.removesuffix(".run")) / "model.nml"
            link_path.unlink()
            os.symlink("second.nml", link_path)
        scenario.signal_program(run_directory, 0)

    expected = run_reference_program(scenario, command, prepare=write_namelists)
    actual = run_program(scenario, command, "--nodes 2", write_namelists, retarget_link_and_kill, 60)
    if not scenario.is_control and actual.status == 1 and ".nml" in actual.error:
        return True, "the exact result or a refusal that names the file", "a refusal"
    return compare_results(expected, actual)


run_scenario(check_linked_input)
