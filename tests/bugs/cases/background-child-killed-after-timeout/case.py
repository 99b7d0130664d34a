"""Bug: A background child that sleeps for over 30 s before it opens its file is killed, and the run succeeds.

Control: It sleeps for 5 s.
"""

from harness.scenario import Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict


def check_archive(scenario: Scenario) -> Verdict:
    directory = scenario.create_directory("work")
    seconds = 5 if scenario.is_control else 90
    script = f"{scenario.build_program('empty_model.c')}; (sleep {seconds}; echo done > archive.txt) &"
    process = scenario.complete_run("--nodes 1 --workers 1", ["bash", "-c", script], directory, 120)
    content = read_text(directory / "archive.txt")
    actual = f"{process.describe_result()} and {content!r}"
    if scenario.is_control:
        return (process.status, content) == (0, "done\n"), "status 0 and archive.txt", actual
    is_reported = "background processes have not finished" in process.error and "sleep (pid" in process.error
    is_stopped = process.status == 1 and is_reported and not (directory / "archive.txt").exists()
    return is_stopped, "status 1, an error that names the child, and no archive.txt", actual


run_scenario(check_archive)
