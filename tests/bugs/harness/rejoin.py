"""Kills an agent, which the launcher restarts, so that its node returns in a handover."""

import signal
from collections.abc import Sequence

from .processes import require, send_signal
from .scenario import Scenario, get_parent_id
from .trees import read_text
from .verdict import Verdict

ATTEMPT_COUNT = 3


def check_rejoin(scenario: Scenario, command: Sequence[object], expected_output: str, min_position: int = 1) -> Verdict:
    """Every attempt must print `expected_output`. The position of the handover differs between them."""
    has_rejoined = False
    for _ in range(ATTEMPT_COUNT):
        run_directory = scenario.create_unique_path("run")
        options = ["--quiet", "--nodes", 3, "--workers", 1, "--run-directory", run_directory]
        launcher = scenario.start_reprise("run", *options, "--", *command)
        scenario.wait_for_checkpoint(run_directory, min_position)
        send_signal([get_parent_id(scenario.find_program(run_directory, 2))], signal.SIGKILL)
        if launcher.wait_for_exit(60).result != (0, expected_output):
            return False, f"status 0, {expected_output}", launcher.describe_result()
        has_rejoined = has_rejoined or "rejoins" in read_text(run_directory / "reprise.log")
    require(has_rejoined, "no handover took place")
    return True, f"status 0, {expected_output}", f"that in {ATTEMPT_COUNT} runs"
