"""Bug: Every checkpoint waits for the disks of one failure domain, which are slow but not slow enough to be excluded.

Trigger: 15 active machines with 8 MB of fields each, in 5 domains. Each fsync takes 0.7 s on the 3 machines of one
domain.
Cause: The holders of a node's copies were fixed, and only a transfer that exceeded the failure timeout changed them.
"""

from degraded_run import DegradedRun
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_progress(scenario: Scenario) -> Verdict:
    domains = [f"rack{index // 3}" for index in range(15)]
    run = DegradedRun(scenario, 15, 0, step_count=3000, tile_size=65536, domains=domains)
    run.start_and_measure()
    if not scenario.is_control:
        run.set_sync_time([6, 7, 8], 0.7)
    progress = run.measure_progress(75)
    return run.finish_run(
        progress.longest_checkpoint_gap_seconds <= 20 and progress.epoch_count == 0,
        "at most 20 s between checkpoints, and no restart",
        f"a gap of {progress.longest_checkpoint_gap_seconds:.0f} s, with {progress}",
    )


run_scenario(check_progress)
