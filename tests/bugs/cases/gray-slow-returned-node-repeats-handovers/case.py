"""Bug: A node that returns with a slow disk stalls the run again and again, and is never excluded.

It joins as a spare and is offered a rank in a handover. It misses the promise of that epoch, is dropped after a stall
of about 6 s, and joins again.
Promise: K11, and "One machine's link or disk is slow: it is excluded" in docs/recovery.md.
Trigger: 5 machines without spares. Node 4 is killed, and returns with a disk on which each fsync takes 2.5 s.
"""

from degraded_run import DegradedRun
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_progress(scenario: Scenario) -> Verdict:
    run = DegradedRun(scenario, 5, 0, step_count=4000)
    run.start_and_measure(3)
    run.kill_nodes([4])
    baseline = run.measure_progress(6)
    if not scenario.is_control:
        run.set_sync_time([4], 2.5)
    run.start_agent(4)
    run.measure_progress(20)
    progress = run.measure_progress(50)
    return run.finish_run(
        progress.epoch_count <= 2,
        f"at most 2 new epochs from 20 s after the return, and about {baseline.step_rate:.1f} steps/s",
        str(progress),
    )


run_scenario(check_progress)
