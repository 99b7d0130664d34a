"""Bug: A refused command cancels an interrupted `--resume-from`; `--resume` prints the old branch's result (P2, P5).

Trigger: `--resume-from spin-up` is interrupted in its fast-forward. A second one, with a mistyped step count, is
refused. Then `--resume` has the arguments of the first. The program has loop state. The control omits the refused
command. resume-rules.md promises that checkpoint or a refusal.
Cause: the history has one pending selection. The second command replaces it, and its refusal clears it.
"""

import os
import signal

from harness.processes import require, wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

OPTIONS = "--nodes 2 --workers 1"


def check_selection(scenario: Scenario) -> Verdict:
    program = scenario.build_program("storm_model.cpp")
    case = scenario.create_directory("case")
    expected = (0, scenario.run_reference([program, 60, 2])[0][0] + "\n")
    require(scenario.complete_run(OPTIONS, [program, 60, 1], case).status == 0, "the first branch failed")

    os.environ["PAUSE_STEP"] = "9"
    process = scenario.start_run(f"{OPTIONS} --resume-from spin-up", [program, 60, 2], case)
    del os.environ["PAUSE_STEP"]
    wait_until(lambda: "paused" in process.error, "step 9 of the fast-forward")
    process.send_signal(signal.SIGINT)
    require(process.wait_for_exit().status == 130, f"the branch was not interrupted: {process.describe_result()}")
    if not scenario.is_control:
        run = scenario.complete_run(f"{OPTIONS} --resume-from spin-up", [program, 6, 2], case)
        require(run.status == 1, f"the mistyped command was not refused: {run.describe_result()}")

    run = scenario.complete_run(f"{OPTIONS} --resume", [program, 60, 2], case)
    is_refused = not scenario.is_control and run.status == 1 and "--resume-from" in run.error
    return is_refused or run.result == expected, expected, run.result


run_scenario(check_selection)
