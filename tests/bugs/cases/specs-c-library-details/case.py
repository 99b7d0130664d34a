"""Bugs: Four functions behave otherwise than those of the C library.

`mprotect` cannot make the mapping of an existing file writable. `readdir` gives files of different directories one
inode number. `nftw` keeps the trailing slash of its root, and visits a linked directory twice. `fopen` ignores `,ccs=`.
The control has no launcher.
"""

from pathlib import Path

from harness.comparison import compare_results, run_program, run_reference_program
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def create_files(directory: Path) -> None:
    for name in ("state.bin", "tree/east/a", "tree/west/a"):
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_text("old\n")
    (directory / "tree/link").symlink_to("east")


def check_scenario(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("program.c")]
    expected = run_reference_program(scenario, command, prepare=create_files)
    options = None if scenario.is_control else "--nodes 3"
    return compare_results(expected, run_program(scenario, command, options, create_files))


run_scenario(check_scenario)
