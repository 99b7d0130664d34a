"""Bug: `--resume` after an interrupted `--resume-from` of a changed program gives the old program's result (status 0).

Trigger: the model is corrected and rebuilt, and branches from `spin-up` with the same arguments and
`--accept-changed-program`. It is stopped in its set-up. Each `--resume` must be refused, and the control omits them.
"""

import os
import signal

from harness.processes import require, wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

OPTIONS = "--nodes 2 --workers 1"
BRANCH_OPTIONS = f"{OPTIONS} --resume-from spin-up --accept-changed-program"


def check_branch(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("perturbed_model.cpp"), 40, 1]
    case = scenario.create_directory("case")
    require(scenario.complete_run(OPTIONS, command, case).status == 0, "the first run failed")
    source = scenario.find_source("perturbed_model.cpp").read_text()
    changed_source = scenario.create_directory("changed") / "perturbed_model.cpp"
    changed_source.write_text(source.replace("std::atol(arguments[2])", "2 * std::atol(arguments[2])"))
    scenario.build_program(str(changed_source))
    os.environ["PAUSE_STEP"] = "-1"
    process = scenario.start_run(BRANCH_OPTIONS, command, case)
    del os.environ["PAUSE_STEP"]
    wait_until(lambda: "paused" in process.error, "the pause")
    process.send_signal(signal.SIGINT)
    stop_message = process.wait_for_exit().error
    for options in [] if scenario.is_control else ["--resume", "--resume --accept-changed-program"]:
        process = scenario.complete_run(f"{OPTIONS} {options}", command, case)
        refusal = "Pass --resume-from spin-up again" if "accept" in options else "--accept-changed-program"
        if process.result != (1, "") or refusal not in process.error:
            return False, f"status 1 and '{refusal}'", process.describe_result()
    process = scenario.complete_run(BRANCH_OPTIONS, command, case)
    expected = (0, scenario.run_reference(command)[0][0] + "\n")
    return process.result == expected, expected, f"{process.result} {process.error} after {stop_message}"


run_scenario(check_branch)
