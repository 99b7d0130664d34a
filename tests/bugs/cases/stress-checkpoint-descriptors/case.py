"""Bug: A checkpoint uses up the program's descriptors, and the run fails instead of waiting.

Trigger: 1.2 GiB of changed tiles on one node with a hard `ulimit -n` of 256. By the same ratio, 4 GiB reach the
limit 1,024.
"""


from harness.runs import select_error
from harness.scenario import Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict


def check_product(scenario: Scenario) -> Verdict:
    model = scenario.build_program("model.cpp")
    work = scenario.create_directory("work")
    descriptor_limit = 4096 if scenario.is_control else 256
    exit_status = (
        scenario.start_process(
            [
                "prlimit",
                f"--nofile={descriptor_limit}",
                scenario.reprise,
                "run",
                "--run-directory",
                "run",
                "--quiet",
                "--checkpoint-interval",
                "0",
                "--",
                model,
                300,
            ],
            work,
            "run",
        )
        .wait_for_exit(80)
        .status
    )
    print(read_text("run.stderr"), end="")
    row_count = len((work / "series.txt").read_text().split())
    return (
        exit_status == 0 and row_count == 300,
        "status 0 and 300 rows",
        f"status {exit_status} and {row_count} rows: {select_error(read_text('run.stderr'))}",
    )


run_scenario(check_product)
