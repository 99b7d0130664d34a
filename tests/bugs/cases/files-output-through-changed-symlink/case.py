"""Bug: Outputs go to the directory that a symbolic link names later, and overwrite each other.

Trigger: in each month, `main` points the link `current` at `month_N`, and launches tasks that write
`current/mean_{}.txt`. The control names `month_N` directly.
"""


from harness.runs import LocalRun, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.trees import describe_difference
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("program.cpp"), "direct" if scenario.is_control else "link"]
    # --sequential has the same race, so the expected files are computed.
    expected_files = {f"month_{month}/mean_{tile}.txt": b"%d\n" % month for month in range(1, 5) for tile in range(3)}
    expected_files["current"] = b"link to month_4"
    run = LocalRun(scenario)
    status = run.run_to_end(["--nodes", "3"], command)
    files = run.read_files()
    got = format_outcome(run, status, describe_difference(expected_files, files))
    return status == 0 and files == expected_files, "status 0 and 3 files in each of 4 directories", got


run_scenario(check_scenario)
