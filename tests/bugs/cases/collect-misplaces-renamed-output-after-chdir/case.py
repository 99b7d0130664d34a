"""Bug: `reprise collect` restores a renamed output in `member/member/` instead of `member/` (status 0).

Trigger: no fault. A script enters `member` before it starts the program, under `--output-location local`. The control
does not change its directory.
"""

from harness.runs import LocalRun, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.trees import describe_difference
from harness.verdict import Verdict


def check_collect(scenario: Scenario) -> Verdict:
    files = {"member/input": ""}
    command = ["sh", "-c", 'cd "$0" && exec "$@"', "." if scenario.is_control else "member"]
    command += [scenario.build_program("file_operations.cpp"), 0, "out a", "mv a b", "checkpoint last"]
    _, expected_files = scenario.run_reference(command, files)
    run = LocalRun(scenario, files)
    status = run.run_to_end(["--nodes", 2, "--output-location", "local"], command)
    status = run.run_subcommand("collect").status if status == 0 else status
    actual = format_outcome(run, status, describe_difference(expected_files, run.read_files()))
    return status == 0 and run.read_files() == expected_files, "status 0, equal files", actual


run_scenario(check_collect)
