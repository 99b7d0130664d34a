"""Bug: No run can checkpoint under `ulimit -v` of 8 GiB.

Trigger: `prlimit --as=8G reprise run` with a program of one number.
"""


from harness.runs import select_error
from harness.scenario import Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict


def check_product(scenario: Scenario) -> Verdict:
    model = scenario.build_program("model.cpp")
    byte_limit = (32 if scenario.is_control else 8) << 30
    exit_status = (
        scenario.start_process(
            ["prlimit", f"--as={byte_limit}", scenario.reprise, "run", "--workers", "1", "--", model],
            scenario.create_directory("work"),
            "run",
        )
        .wait_for_exit(60)
        .status
    )
    output = read_text("run.stdout")
    return (
        exit_status == 0 and output == "level 1\n",
        "status 0 and level 1",
        f"status {exit_status}, output {output!r}: {select_error(read_text('run.stderr'))}",
    )


run_scenario(check_product)
