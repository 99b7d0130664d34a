"""Bug: The resume of a script that 0.4.0 has stopped loses lines if an earlier attempt has failed in the hosts' set-up.

Trigger: As in upgrades-stopped-script-on-other-hosts. The first `--resume` names a program that does not exist.
With OLD_PREFIX in the environment, that installation runs the first command, and the case does not write the count.

Control: There is no failed attempt.
"""

import os
import signal
from pathlib import Path

from harness.machines import SshHosts
from harness.processes import require, wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

STEP_COUNT = 300
NAMES = ["alder", "birch"]


def select_installation(scenario: Scenario, prefix: Path) -> list[str]:
    """Builds the model with `prefix`, and returns the command."""
    scenario.prefix = prefix
    os.environ["PKG_CONFIG_PATH"] = str(prefix / "lib/pkgconfig")
    return ["bash", "-c", f"{scenario.build_program('row_writer.cpp')} {STEP_COUNT}; echo end"]


def check_lines(scenario: Scenario) -> Verdict:
    scenario.enter_directory("case")
    prefix, old_prefix = scenario.prefix, os.environ.get("OLD_PREFIX")
    command = select_installation(scenario, Path(old_prefix or prefix))
    hosts = SshHosts(scenario, ["login", *NAMES])
    first = hosts.start_launcher("login", NAMES, "--workers", 1, "--", *command)
    wait_until(lambda: "step 5 " in first.output, "step 5")
    first.send_signal(signal.SIGTERM)
    require(first.wait_for_exit(60).status == 143, f"the stop failed: {first.describe_result()}")
    options = ["--workers", 1, "--resume"]
    if old_prefix:
        select_installation(scenario, prefix)
        options.append("--accept-changed-program")
    else:
        (hosts.disks["login"] / "run/printed-lines").write_text(f"{len(first.output.splitlines()) + 1:20}\n")
    if not scenario.is_control:
        attempt = hosts.start_launcher("login", NAMES, *options, "--", "./missing-model").wait_for_exit(60)
        require(attempt.status not in (0, None), f"the attempt was not refused: {attempt.describe_result()}")
    resumed = hosts.start_launcher("login", NAMES, *options, "--", *command).wait_for_exit(90)
    output = first.output + resumed.output
    wrong_steps = [step for step in range(STEP_COUNT) if output.count(f"step {step} ") != 1]
    return (
        (resumed.status, wrong_steps) == (0, []),
        "status 0 and one line for each step",
        f"status {resumed.status}, and none or several for the steps {wrong_steps}",
    )


run_scenario(check_lines)
