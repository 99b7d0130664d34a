"""Bug: A branch's write fails unnoticed, since the view hides a directory that the user may have created too.

Trigger: The first run writes out/2/a after the checkpoint. The branch's script creates out/2/log without a `mkdir`.
It must stop and name the file, and succeed once the directory has a file of the user.

Control: The branch's script creates the directory.
"""

from harness.comparison import run_program
from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

OPTIONS = "--nodes 2 --resume-from spin-up"


def check_branch(scenario: Scenario) -> Verdict:
    creation = "mkdir out/2 || exit;" if scenario.is_control else ""
    script = f'"$@" || exit; if [ "$0" = branch ]; then {creation} echo done > out/2/log; fi; exit 0'
    spin_up = [scenario.build_program("file_operations.cpp"), 0, "out out/1/a", "checkpoint spin-up"]
    branch = ["bash", "-c", script, "branch", *spin_up, "out out/3/a"]
    first = run_program(scenario, ["bash", "-c", script, "first", *spin_up, "out out/2/a"], "--nodes 2")
    require(first.status == 0, f"the first run ended with status {first.status}")
    result = run_program(scenario, branch, OPTIONS, previous=first)
    if not scenario.is_control:
        if result.status != 1 or "creates out/2/log" not in result.error:
            return False, "an error that names out/2/log", (result.status, result.error[-200:])
        (first.directory / "out/2/keep").touch()
        result = run_program(scenario, branch, OPTIONS, previous=result)
    log = first.directory / "out/2/log"
    actual = (result.status, log.exists() and log.read_text())
    return actual == (0, "done\n"), (0, "done\n"), (*actual, result.error[-200:])


run_scenario(check_branch)
