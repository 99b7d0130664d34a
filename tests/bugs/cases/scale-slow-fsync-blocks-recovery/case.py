"""Bug: While an fsync takes over 2 s on the nodes' disks, no recovery completes, and neither log nor status says why.

Promises: B3 and K2; K11, by which a disk counts as hung only after 30 s; K7.
Trigger: the fsyncs of three agents take 2.5 s, as on an overloaded shared disk, and one program is killed. In the
control they take 0.5 s.
Cause: a promise is sent after the state file's two fsyncs (EpochSearch::send_promise), but Election::process_events
waits for promises only for the failure timeout of 4 s. It then gives up and proposes a higher epoch, with the same
timeout.
"""

import os
import signal

from harness.processes import poll_until, wait_until
from harness.scenario import Scenario, find_agent, read_status, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict

NODE_COUNT = 3
RECOVERY_TIMEOUT_SECONDS = 60


def check_product(scenario: Scenario) -> Verdict:
    model = scenario.build_program("model.cpp")
    work = scenario.create_directory("work")
    launcher = scenario.start_run(f"--nodes {NODE_COUNT} --workers 1", [model], work)
    scenario.wait_for_checkpoint(work / "run")
    slow_disk = ["strace", "--follow-forks", "--output=/dev/null", "--trace=fsync,fdatasync"]
    slow_disk.append(f"--inject=fsync,fdatasync:delay_exit={500000 if scenario.is_control else 2500000}")
    for index in range(NODE_COUNT):
        tracer = scenario.start_process([*slow_disk, f"--attach={find_agent(launcher, index)}"])
        wait_until(lambda: "attached" in tracer.error, f"the slow disk of node {index}")
    epoch = read_status(work / "run")["epoch"]
    os.kill(scenario.find_program(work / "run", 1), signal.SIGKILL)

    def has_recovered() -> bool:
        status = read_status(work / "run")
        return status["epoch"] > epoch and status["state"] == "running"

    is_recovered = poll_until(has_recovered, RECOVERY_TIMEOUT_SECONDS)
    status = read_status(work / "run")
    return (
        is_recovered,
        f"a new epoch within {RECOVERY_TIMEOUT_SECONDS} s",
        f"the state {status['state']} in epoch {status['epoch']}, with the log {read_text(work / 'run/reprise.log')!r}",
    )


run_scenario(check_product)
