"""Guards the fix of identity-relinked-child-executable: a recovery must use the pinned copy of a rebuilt executable.

Trigger: A script starts it through a symbolic link. It is rebuilt, and rank 0's program is killed.

Control: The script names the executable itself.
"""

import os
import shutil
import signal

from harness.processes import list_process_tree, send_signal
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict, select_outcome


def check_recovery(scenario: Scenario) -> Verdict:
    directory = scenario.create_directory("work")
    program = scenario.build_program("rebuilt_model.cpp", "-DVALUE=1", output=directory / "model")
    rebuilt_program = scenario.build_program("rebuilt_model.cpp", "-DVALUE=2")
    (directory / "link").symlink_to("model")
    flag_path = scenario.create_directory("flags") / "finish"
    os.environ["REPRISE_DIRECT_PATHS"] = str(flag_path.parent)
    command = ["bash", "-c", f"./{'model' if scenario.is_control else 'link'} {flag_path} || exit"]
    launcher = scenario.start_run("--nodes 2 --workers 1 --standby off", command, directory)
    scenario.wait_for_checkpoint(directory / "run")
    scenario.wait_for_pinned_code(directory / "run", "model")
    pids = list_process_tree(scenario.find_program(directory / "run", 0))
    shutil.move(rebuilt_program, program)
    send_signal(pids, signal.SIGKILL)
    flag_path.touch()
    launcher.wait_for_exit(60)
    return select_outcome(launcher.result == (0, "1\n"), launcher.status == 1), "1", launcher.describe_result()


run_scenario(check_recovery)
