"""Bug: Promises: F18 (a slow task is not a failure).

Trigger: plain use. A task with an output file joins a helper thread for 4 s, while `main` looks up that file. The
control does the same work on the task's own thread.
"""

from harness.scenario import Scenario, read_status, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict


def check_epoch(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("model.cpp"), int(not scenario.is_control)]
    process = scenario.complete_run("--nodes 3 --workers 2", command, scenario.directory, 60)
    epoch = read_status("run")["epoch"]
    causes = [line for line in read_text("run/reprise.log").splitlines() if "from now on" in line]
    return (
        process.result == (0, "2 bytes\n") and epoch == 1,
        "status 0 without a recovery",
        f"{process.describe_result()} in epoch {epoch}; {causes[:1]}",
    )


run_scenario(check_epoch)
