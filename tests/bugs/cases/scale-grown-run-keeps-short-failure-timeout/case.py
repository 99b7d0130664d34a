"""Bug: A run that grows to hundreds of local nodes declares its healthy nodes failed, so it repeats work or never
settles.

Promises: M1 (a resize repeats no work and is no recovery), M5, and the failure timeout of docs/recovery.md: up to 10 s
above 64 nodes, with a higher minimum above 16 nodes on a core.
Trigger: `reprise resize` from 8 to 350 nodes on two cores, without any fault; from 8 to 800 on eight cores does the
same. The control passes the `--failure-timeout 10` that a run of 350 nodes gets by default.
Cause: create_process_config (src/cli/run_options.cpp) and FailureTimeout derive the timeout and core_percent from the
initial host list, and added nodes do not count. The run keeps the 1 to 4 s of 8 nodes, so it drops the spares that it
has admitted, and these start elections that probe all nodes.
"""

import os
import re
import time

from harness.processes import wait_until
from harness.scenario import Scenario, read_status, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict

NODE_COUNT = 350
RESIZE_TIMEOUT_SECONDS = 180


def check_product(scenario: Scenario) -> Verdict:
    model = scenario.build_program("model.cpp")
    run_directory = scenario.directory / "run"
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[-2:]))
    command = ["taskset", "--cpu-list", cores, scenario.reprise, "run", "--quiet", "--nodes", 8, "--workers", 1]
    command += ["--failure-timeout", 10] if scenario.is_control else []
    scenario.start_process([*command, "--run-directory", run_directory, "--", model])
    wait_until(lambda: read_status(run_directory)["last_acknowledged_position"], "the first checkpoint")
    resize = scenario.start_reprise("resize", "--run-directory", run_directory, "--nodes", NODE_COUNT)

    def list_recoveries() -> list[str]:
        return re.findall(r"epoch \d+ starts .*cause: .*", read_text(run_directory / "reprise.log"))

    deadline = time.monotonic() + RESIZE_TIMEOUT_SECONDS
    while resize.poll(0.5) is None and not list_recoveries() and time.monotonic() < deadline:
        pass
    recoveries = list_recoveries()
    status = read_status(run_directory)
    return (
        resize.poll() == 0 and not recoveries,
        f"{NODE_COUNT} active nodes within {RESIZE_TIMEOUT_SECONDS} s, and no recovery",
        f"the state {status['state']} with {len(status['workers'])} active nodes, and the recoveries {recoveries}",
    )


run_scenario(check_product)
