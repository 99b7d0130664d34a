"""Bug: Under Slurm, `reprise run` does not exit after SIGTERM while a majority of its hosts is cut off.

Trigger: `salloc --no-kill reprise run` on 3 hosts with a real Slurm. Two hosts are cut off. SIGTERM to the
launcher.
"""

import os
import signal
import time
from pathlib import Path

from harness.processes import wait_until
from harness.scenario import Scenario, run_scenario
from harness.site import Site
from harness.verdict import Verdict


def run_steps(scenario: Scenario) -> Verdict:
    scenario.enter_directory("case")
    program = [scenario.build_program("configurable_model.cpp"), "steps=100000", "print=10", "sleep=2000"]
    site = Site(scenario, 3)
    site.start_slurm()
    run = scenario.start_process(
        [
            "salloc",
            "--nodes=3",
            "--no-kill",
            scenario.reprise,
            "run",
            "--run-directory",
            "run",
            "--workers",
            1,
            "--checkpoint-interval",
            1,
            "--",
            *program,
        ]
    )
    wait_until(lambda: site.read_status().get("last_acknowledged_position", 0) > 0, "the first checkpoint", 30)
    for name in site.names[2 if scenario.is_control else 1:]:
        site.filter_packets(name)
    time.sleep(6)
    launcher_pid = int(Path(f"/proc/{run.pid}/task/{run.pid}/children").read_text().split()[0])
    os.kill(launcher_pid, signal.SIGTERM)
    run.wait_for_exit(40)
    return run.status == 143, "status 143 within 40 s of SIGTERM", f"status {run.status}"


run_scenario(run_steps)
