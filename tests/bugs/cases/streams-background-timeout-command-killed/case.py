"""Bug: A background child that waits under timeout(1) is killed at once, and never writes its file. The status is 0.

Trigger: `(timeout 3 tail -f log; echo done > archive.txt) &` follows the model.

Control: The child waits with `sleep 3`.
"""

from harness.scenario import Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict


def check_archive(scenario: Scenario) -> Verdict:
    wait_command = "sleep 3" if scenario.is_control else "timeout 3 tail -f log"
    script = f'"$@"; echo line > log; ({wait_command}; echo done > archive.txt) &'
    command = ["bash", "-c", script, "bash", scenario.build_program("file_operations.cpp"), 0, "step"]
    directory = scenario.create_directory("work")
    status = scenario.complete_run("--nodes 1 --workers 1", command, directory).status
    text = read_text(directory / "archive.txt")
    return (status, text) == (0, "done\n"), "status 0 and 'done' in archive.txt", f"status {status} and {text!r}"


run_scenario(check_archive)
