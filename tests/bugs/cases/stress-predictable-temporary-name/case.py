"""Bug: In a shared directory, another user can make the run truncate any file of its owner, and lose its files.

Trigger: `main` creates files in a sticky directory. The second user reads the token from the link
`.reprise-writer-*` there, and creates `.reprise-new-TOKEN-1` as a symbolic link to a private file of the first
user.
"""

import os

from harness.processes import ScenarioError, wait_until
from harness.runs import select_error
from harness.scenario import FIRST_USER_ID, SECOND_USER_ID, Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict


def check_product(scenario: Scenario) -> Verdict:
    scenario.share_installation()
    model = scenario.build_program("model.cpp")
    work = scenario.create_directory("work", FIRST_USER_ID, 0o700)
    scratch = scenario.create_directory("scratch", mode=0o1777)
    notes = work / "notes.txt"  # The program never uses this file.
    notes.write_text("notes of the first user\n")
    os.chown(notes, FIRST_USER_ID, FIRST_USER_ID)
    process = scenario.start_process(
        [scenario.reprise, "run", "--nodes", "2", "--run-directory", "run", "--quiet", "--", model, scratch],
        work,
        "run",
        user_id=FIRST_USER_ID,
    )
    wait_until(lambda: (scratch / "level-100").exists(), "the first file")
    # The marker, which every user can read, holds the token in the name of the run's temporary file.
    name = (
        ".reprise-new-other" if scenario.is_control else '.reprise-new-$(printf %x "$(readlink .reprise-writer-*)")-1'
    )
    if (
        scenario.start_process(["bash", "-c", f'ln -s "$0" "{name}"', notes], scratch, "link", user_id=SECOND_USER_ID)
        .wait_for_exit(40)
        .status
        != 0
    ):
        raise ScenarioError("cannot create the link: " + select_error(read_text("link.stderr")))
    exit_status = process.wait_for_exit(40).status
    file_count, note_size = len(list(scratch.glob("level-*"))), notes.stat().st_size
    return (
        (exit_status, file_count, note_size) == (0, 10, 24),
        "status 0, 10 files, and 24 bytes in notes.txt",
        f"status {exit_status}, {file_count} files, and {note_size} bytes in notes.txt",
    )


run_scenario(check_product)
