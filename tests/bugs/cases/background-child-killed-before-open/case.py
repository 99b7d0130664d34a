"""Bug: A background child that sleeps before it opens its file is killed, and the run succeeds without that file.

Control: The script waits for the child.
"""

from harness.processes import poll_until
from harness.scenario import Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict, select_outcome


def check_archive(scenario: Scenario) -> Verdict:
    directory = scenario.create_directory("work")
    script = f"{scenario.build_program('empty_model.c')}; (sleep 5; echo done > archive.txt) &"
    command = ["bash", "-c", script + (" wait" if scenario.is_control else "")]
    process = scenario.complete_run("--nodes 2 --workers 1", command, directory, 60)
    content = poll_until(lambda: read_text(directory / "archive.txt"), 8)
    outcome = select_outcome(process.status == 0 and content == "done\n", process.status == 1)
    return outcome, "status 0 and archive.txt", f"{process.describe_result()} and {content!r}"


run_scenario(check_archive)
