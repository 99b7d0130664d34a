"""Bug: Two files with equal inode number and size on different file systems are taken for one (silent wrong result, no
fault).

Trigger: `main` opens `archive/state.txt`, reads and rewrites `case/state.txt`, and then reads the first. Both have
4 bytes and the same inode number.
"""

import subprocess

from harness.processes import ScenarioError
from harness.scenario import Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict


def check_product(scenario: Scenario) -> Verdict:
    model = scenario.build_program("model.cpp")
    directories = [scenario.create_directory(name) for name in ("case", "archive")]
    try:
        for directory in directories:
            if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "tmpfs", directory]).returncode != 0:
                raise ScenarioError("cannot mount a tmpfs")
        if scenario.is_control:
            (directories[1] / "other.txt").touch()  # It takes the first inode number.
        state, reference = (directory / "state.txt" for directory in directories)
        state.write_text("100\n")
        reference.write_text("555\n")
        if (state.stat().st_ino == reference.stat().st_ino) == scenario.is_control:
            raise ScenarioError("the inode numbers are not as the scenario needs them")
        exit_status = (
            scenario.start_process(
                [
                    scenario.reprise,
                    "run",
                    "--nodes",
                    "2",
                    "--run-directory",
                    scenario.directory / "run",
                    "--",
                    model,
                    state,
                    reference,
                ],
                directories[0],
                "run",
            )
            .wait_for_exit(40)
            .status
        )
        actual_text = f"status {exit_status}, {read_text('run.stdout').strip()}"
        return actual_text == "status 0, reference 555", "status 0, reference 555", actual_text
    finally:
        for directory in directories:
            subprocess.run(["umount", "--lazy", directory])


run_scenario(check_product)
