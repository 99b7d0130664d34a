"""Bug: After SIGTERM to rank 0 during the fast-forward of an extension, the run restarts for ever.

The node is evacuated after 25 s, gets rank 0 back at the next checkpoint since only it has the earlier outputs, and is
evacuated again after a failure timeout, before its program has reached a checkpoint. Each cycle completes a few steps.
Trigger: separate disks, a finished run is extended, and its fast-forward takes 30 s at first and 7 s afterwards. Any
constant time above 25 s has the same effect. The control terminates node 2.
"""

import signal
import struct
import time
from pathlib import Path

from harness.processes import require, wait_until
from harness.runs import Cluster
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

SLEEP_TABLE = Path("/dev/shm/microseconds")
OPTIONS, STEP_COUNT, TIMEOUT_SECONDS = ["--checkpoint-interval", 0.5], 50, 70


def set_fast_forward_time(seconds: int) -> None:
    with open(SLEEP_TABLE, "r+b", buffering=0) as table:
        table.write(struct.pack("II", 0, seconds * 1000000 // STEP_COUNT))


def check_departure(scenario: Scenario) -> Verdict:
    model = scenario.build_program("year.cpp")
    cluster = Cluster(scenario, 4)
    SLEEP_TABLE.write_bytes(bytes(8))
    require(cluster.run_to_end(OPTIONS, [model, STEP_COUNT, "calm"]) == 0, "the first invocation failed")
    set_fast_forward_time(30)
    cluster.start_nodes([*OPTIONS, "--resume"], [model, 2000, "calm"])
    wait_until(lambda: cluster.query_status(1)["epoch"] > 1, "the first epoch of the extension")
    agent = cluster.agents[2 if scenario.is_control else 0]
    agent.send_signal(signal.SIGTERM)
    time.sleep(27)
    set_fast_forward_time(7)
    status = agent.poll(TIMEOUT_SECONDS)
    progress = max(map(cluster.query_status, range(4)), key=lambda status: status["epoch"])
    return (
        status == 143,
        f"status 143 within {TIMEOUT_SECONDS + 27} s of SIGTERM",
        f"status {status}, in epoch {progress['epoch']} at task {progress['last_acknowledged_position']}",
    )


run_scenario(check_departure)
