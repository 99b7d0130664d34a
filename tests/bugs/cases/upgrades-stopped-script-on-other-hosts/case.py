"""Bug: The resume of a script that 0.4.0 has stopped loses lines if the launcher's host was no node.

Trigger: As in upgrades-stopped-script-loses-lines, with `--hostfile` and separate disks.

Control: The count is that of a script without `echo`.
"""

import signal

from harness.machines import SshHosts
from harness.processes import require, wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

STEP_COUNT = 300
NAMES = ["alder", "birch"]


def check_lines(scenario: Scenario) -> Verdict:
    scenario.enter_directory("case")
    command = ["bash", "-c", f"{scenario.build_program('row_writer.cpp')} {STEP_COUNT}; echo end"]
    hosts = SshHosts(scenario, ["login", *NAMES])
    first = hosts.start_launcher("login", NAMES, "--workers", 1, "--", *command)
    wait_until(lambda: "step 5 " in first.output, "step 5")
    first.send_signal(signal.SIGTERM)
    require(first.wait_for_exit(60).status == 143, f"the stop failed: {first.describe_result()}")
    line_count = len(first.output.splitlines()) + (0 if scenario.is_control else 1)
    (hosts.disks["login"] / "run/printed-lines").write_text(f"{line_count:20}\n")
    resumed = hosts.start_launcher("login", NAMES, "--workers", 1, "--resume", "--", *command).wait_for_exit(90)
    lines = (first.output + resumed.output).splitlines()
    return (
        (resumed.status, len(lines), len(set(lines))) == (0, STEP_COUNT + 1, STEP_COUNT + 1),
        f"status 0 and {STEP_COUNT + 1} distinct lines",
        f"status {resumed.status} and {len(lines)} lines, {len(set(lines))} distinct",
    )


run_scenario(check_lines)
