"""Bug: Promise: U4 (`final` is kept; docs/resuming.md: there is none only with `--checkpoint-interval 0` or after an
exception).

Trigger: plain use, default settings. The program's last `wait` lasts long enough (4 s here) for an automatic
checkpoint to become due. The control's is short.
"""

import subprocess

from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_final_checkpoint(scenario: Scenario) -> Verdict:
    model = scenario.build_program("model.cpp")
    launcher = scenario.start_reprise(
        "run", "--nodes", 3, "--run-directory", "run", "--", model, 0 if scenario.is_control else 4000, name="run"
    )
    require(launcher.poll(60) == 0, "the run failed")
    result = subprocess.run(
        [scenario.reprise, "export", "--run-directory", "run", "--checkpoint", "final", "final.zarr"],
        capture_output=True,
        text=True,
        check=False,
    )
    return (
        result.returncode == 0,
        "reprise export --checkpoint final to succeed after a run with status 0",
        f"status {result.returncode} {result.stderr[:200]}",
    )


run_scenario(check_final_checkpoint)
