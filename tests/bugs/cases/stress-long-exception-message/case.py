"""Bug: An exception with a message above 4 MiB kills agents in turn.

Trigger: a task on a node other than rank 0 throws with 5,000,000 bytes.
"""


from harness.runs import select_error
from harness.scenario import Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict


def check_product(scenario: Scenario) -> Verdict:
    model = scenario.build_program("model.cpp")
    exit_status = (
        scenario.start_process(
            [scenario.reprise, "run", "--nodes", "3", "--", model, 3000000 if scenario.is_control else 5000000],
            scenario.create_directory("work"),
            "run",
        )
        .wait_for_exit(80)
        .status
    )
    error = read_text("run.stderr")
    crash_count = error.count("exceeds max_frame_bytes")
    return (
        exit_status == 1 and "check_level" in error and crash_count == 0,
        "status 1, the task's name, and no failed agent",
        f"status {exit_status} and {crash_count} failed agents: {select_error(read_text('run.stderr'))[:80]}",
    )


run_scenario(check_product)
