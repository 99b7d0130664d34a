"""Bug: A machine that loses incoming packets has its healthy parent in the heartbeat tree declared failed, again and
again, and keeps its own rank.

Promise: K12, and the exclusion of a faulty link's end in docs/recovery.md. Here each of those parents is the
coordinator.
Trigger: 12 active machines and 2 spares. For 2.2 s of every 14 s, node 5 drops the incoming packets that have data.
A random loss of 30%, or a capped link, does the same by chance.
Cause: One child's report ends the epoch (cluster/epoch_member.cpp:366), and the succession replaces the suspect
although its other children hear it (cluster/succession.cpp:74). Only the coordinator ever suspects its own link
(cluster/coordinator.cpp:217).
"""

import time

from degraded_run import DegradedRun
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_progress(scenario: Scenario) -> Verdict:
    run = DegradedRun(scenario, 12, 2, step_count=3000)
    run.start_and_measure(15)  # The failure timeout starts at its maximum.
    replaced_nodes: list[int] = []
    for _ in range(5):
        active_nodes = run.read_newest_status()["workers"]
        if not scenario.is_control:
            run.drop_packets(5, "ip length > 80")
        time.sleep(2.2)
        run.remove_faults()
        run.measure_progress(11.8)
        replaced_nodes += sorted(set(active_nodes) - set(run.read_newest_status()["workers"]) - {5})
    return run.finish_run(
        len(replaced_nodes) <= 2,
        "at most 2 healthy nodes replaced in 5 bursts",
        f"the healthy nodes {replaced_nodes} replaced",
    )


run_scenario(check_progress)
