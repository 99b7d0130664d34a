"""Bug: A wrapper script with the common `flock 200` idiom ends the run without a cause.

Trigger: `reprise run -- bash -c '( flock --shared 200; ./model ) 200> model.lock'`.
"""


from harness.runs import select_error
from harness.scenario import Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict


def check_product(scenario: Scenario) -> Verdict:
    model = scenario.build_program("single_task.cpp", output="model")
    descriptor = 9 if scenario.is_control else 200
    script = f'( flock --shared {descriptor}; "$0" ) {descriptor}> model.lock'
    exit_status = (
        scenario.start_process(
            [scenario.reprise, "run", "--nodes", "2", "--", "bash", "-c", script, model],
            scenario.create_directory("work"),
            "run",
        )
        .wait_for_exit(30)
        .status
    )
    output = read_text("run.stdout")
    return (
        exit_status == 0 and output == "level 1\n",
        "status 0 and level 1",
        f"status {exit_status}, output {output!r}: {select_error(read_text('run.stderr'))}",
    )


run_scenario(check_product)
