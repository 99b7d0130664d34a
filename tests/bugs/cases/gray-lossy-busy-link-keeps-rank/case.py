"""Bug: A machine that loses packets keeps its rank for as long as its link carries 10 MB/s, as ordinary halos do.

Trigger: 8 active machines and 2 spares. Node 5 sends 20 MB/s of other traffic, and loses 17% of the packets that it
sends. In the control it loses none, and must keep its rank.
"""

from degraded_run import DegradedRun
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

SENDER = """
import contextlib, socket, sys, time
sender = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
while True:
    for _ in range(200):
        with contextlib.suppress(OSError):
            sender.sendto(bytes(1400), (sys.argv[1], 9))
    time.sleep(0.01)
"""


def check_exclusion(scenario: Scenario) -> Verdict:
    run = DegradedRun(scenario, 8, 2, step_count=2000)
    run.start_and_measure(3)
    scenario.start_process([*run.get_command_prefix(5), PYTHON, "-c", SENDER, run.hosts[6].split(":")[0]])
    if not scenario.is_control:
        run.lose_sent_packets(5, 17)
    run.measure_progress(30)
    status = run.read_newest_status()
    is_excluded = 5 not in status["workers"] and "node 5 " in status["message"]
    return run.finish_run(
        is_excluded != scenario.is_control,
        "node 5 excluded within 30 s, only if it loses packets",
        f"the active nodes {status['workers']}; {status['message']}",
    )


run_scenario(check_exclusion)
