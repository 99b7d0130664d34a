"""Bug: A recovery records the checksum of a rebuilt executable, although the pinned one has computed the results.

Trigger: The script runs `sha256sum model > checksum.txt`. Then ./model is rebuilt, and rank 0's program is killed.

Control: The program is killed, but not rebuilt.
"""

import hashlib
import os
import shutil
import signal

from harness.processes import get_arguments, list_process_tree, send_signal
from harness.scenario import Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict


def check_recovery(scenario: Scenario) -> Verdict:
    directory = scenario.create_directory("work")
    program = directory / "model"
    scenario.build_program("rebuilt_model.cpp", "-DVALUE=1", output=program)
    rebuilt_program = scenario.build_program("rebuilt_model.cpp", "-DVALUE=2")
    expected = f"{hashlib.sha256(program.read_bytes()).hexdigest()}  model\n"
    flag_path = scenario.create_directory("flags") / "finish"
    os.environ["REPRISE_DIRECT_PATHS"] = str(flag_path.parent)
    command = ["bash", "-c", f"sha256sum model > checksum.txt; ./model {flag_path} || exit"]
    launcher = scenario.start_run("--nodes 2 --workers 1 --standby off", command, directory)
    scenario.wait_for_checkpoint(directory / "run")
    scenario.wait_for_pinned_code(directory / "run", "model")
    pids = list_process_tree(scenario.find_program(directory / "run", 0))
    if not scenario.is_control:
        shutil.move(rebuilt_program, program)
    send_signal([pid for pid in pids if get_arguments(pid)[:1] == ["./model"]], signal.SIGKILL)
    flag_path.touch()
    launcher.wait_for_exit(60)
    checksum = read_text(directory / "checksum.txt")
    is_refused = not scenario.is_control and launcher.status == 1 and "input file model" in launcher.error
    is_exact = launcher.result == (0, "1\n") and checksum == expected
    return is_exact or is_refused, f"{expected}, or an error", f"{checksum}, {launcher.describe_result()}"


run_scenario(check_recovery)
