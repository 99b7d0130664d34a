"""Bug: Promises: B3/F22 (automatic checkpoints at the default interval), U11 and U12 (SIGTERM gives a final
checkpoint, status 143, within 20 s).

Trigger: plain use, default settings, no fault. A time loop that calls `register_loop_state` (or `flush_launches`),
launches a few tasks
"""

import signal

from harness.processes import poll_until, require
from harness.scenario import Scenario, read_status, run_scenario
from harness.verdict import Verdict


def check_checkpoints(scenario: Scenario) -> Verdict:
    model = scenario.build_program("model.cpp")
    launcher = scenario.start_reprise(
        "run", "--nodes", 3, "--run-directory", "run", "--", model, 1000000, 0 if scenario.is_control else 1, name="run"
    )
    require(poll_until(lambda: read_status("run")["state"] == "running", 20), "the run did not start")
    has_checkpoint = poll_until(lambda: read_status("run")["last_acknowledged_position"] > 0, 20)
    require(launcher.poll() is None, "the run ended early")
    launcher.send_signal(signal.SIGTERM)
    exit_status = launcher.poll(35)
    position = read_status("run")["last_acknowledged_position"]
    return (
        has_checkpoint and exit_status == 143 and position > 0,
        "an automatic checkpoint within 20 s, and a final checkpoint and status 143 within 35 s of SIGTERM",
        f"{'an' if has_checkpoint else 'no'} automatic checkpoint, last acknowledged position {position}, "
        + ("still running 35 s after SIGTERM" if exit_status is None else f"status {exit_status}"),
    )


run_scenario(check_checkpoints)
