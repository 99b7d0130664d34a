"""Bug: After Ctrl-C, a `--resume` with fewer steps prints nothing, not even its result, if the step count comes from
the environment.

Trigger: The command is `bash -c './model $STEPS 1'`. With STEPS=5000, SIGINT at step 400, after a checkpoint at step
100. Then `--resume` with STEPS=200. The same happens with literal arguments if the launcher was killed with SIGKILL,
or had printed 1,024 further lines; the journal names these two limits, the manual only the second.

Control: The step count is in the command line.
"""

import os
import signal

from harness.processes import require, wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_result(scenario: Scenario) -> Verdict:
    model = scenario.build_program("stepping_model.cpp")
    expected_line = scenario.run_reference([model, 200, 1])[0][-1]
    directory = scenario.create_directory("work")
    options = "--nodes 2 --workers 1 --checkpoint-interval 0"

    def create_command(step_count: int) -> list[str]:
        os.environ["STEPS"] = str(step_count)
        return ["bash", "-c", f"{model} {step_count if scenario.is_control else '$STEPS'} 1"]

    process = scenario.start_run(options, create_command(5000), directory)
    wait_until(lambda: "step 400 " in process.output, "step 400")
    process.send_signal(signal.SIGINT)
    require(process.wait_for_exit().status == 130, process.describe_result())
    process = scenario.complete_run(f"{options} --resume", create_command(200), directory)
    return (
        process.status == 0 and expected_line in process.output,
        f"status 0 and '{expected_line}'",
        f"status {process.status} and {process.output!r}",
    )


run_scenario(check_result)
