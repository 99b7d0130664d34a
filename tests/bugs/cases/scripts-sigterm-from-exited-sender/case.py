"""Bug: After SIGTERM to every process from `/bin/kill` or `pkill`, the script continues after the stop.

Trigger: The command is `bash -c "./job.sh; touch archived"`, and job.sh runs `./model | tee log`. The user sends
SIGTERM to all processes of the run with a command that then exits. The case runs under `nice` on the sender's core,
which makes that order likely.

Control: The sender stays alive.
"""

import os
import signal
import subprocess

from harness.processes import list_process_tree, require, send_signal, wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

ATTEMPT_COUNT = 6


def check_stop(scenario: Scenario) -> Verdict:
    model = scenario.build_program("stepping_model.cpp")
    os.sched_setaffinity(0, [min(os.sched_getaffinity(0))])
    continued_count = 0
    for attempt in range(ATTEMPT_COUNT):
        directory = scenario.create_directory(f"work-{attempt}")
        (directory / "job.sh").write_text(f"#!/bin/bash\n{model} 100000 1 | tee log\n")
        (directory / "job.sh").chmod(0o755)
        command = ["bash", "-c", "./job.sh; touch archived"]
        process = scenario.start_run("--nodes 1 --workers 1", command, directory)
        wait_until(lambda: "step 100 " in process.output, "step 100")
        pids = list_process_tree(process.pid)
        for pid in pids:
            os.setpriority(os.PRIO_PROCESS, pid, 19)
        if scenario.is_control:
            send_signal(pids, signal.SIGTERM)
        else:
            subprocess.call(["/bin/kill", "-TERM", *map(str, pids)])
        require(process.wait_for_exit(40).status is not None, "the run did not stop")
        continued_count += (directory / "archived").exists()
    return continued_count == 0, "no command after the stop", f"one in {continued_count} of {ATTEMPT_COUNT} runs"


run_scenario(check_stop)
