"""Bug: A background child that waits in `select` before it opens its file is killed, and the run succeeds without it.

Control: The child sleeps instead.
"""

from harness.scenario import Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict


def check_archive(scenario: Scenario) -> Verdict:
    directory = scenario.create_directory("work")
    delay = "sleep 5" if scenario.is_control else "perl -e 'select undef, undef, undef, 20'"
    script = f"{scenario.build_program('empty_model.c')}; ({delay}; echo done > archive.txt) &"
    process = scenario.complete_run("--nodes 2 --workers 1", ["bash", "-c", script], directory, 60)
    content = read_text(directory / "archive.txt")
    return (process.status, content) == (0, "done\n"), "status 0 and archive.txt", f"{process.status} and {content!r}"


run_scenario(check_archive)
