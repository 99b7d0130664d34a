"""Bug: A background child that waits for the lock of another job is killed, and the run succeeds without its file.

Control: No other job holds the lock.
"""

import fcntl

from harness.processes import wait_until
from harness.scenario import Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict


def check_archive(scenario: Scenario) -> Verdict:
    directory = scenario.create_directory("work")
    (directory / "archive.lock").touch()
    script = f"{scenario.build_program('empty_model.c')}; flock archive.lock sh -c 'echo done > archive.txt' & echo end"
    with open(directory / "archive.lock") as lock:
        if not scenario.is_control:
            fcntl.flock(lock, fcntl.LOCK_EX)
        process = scenario.start_run("--nodes 2 --workers 1", ["bash", "-c", script], directory)
        wait_until(lambda: "end" in process.output or process.poll() is not None, "the end of the script")
        process.poll(3)
    status = process.wait_for_exit(60).status
    content = read_text(directory / "archive.txt")
    return (status, content) == (0, "done\n"), "status 0 and archive.txt", f"{status} and {content!r}"


run_scenario(check_archive)
