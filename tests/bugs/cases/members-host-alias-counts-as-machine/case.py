"""Bug: A host that `resize --hostfile` names by its address counts as a further machine. Two of the three copies then
lie on one disk, and the status calls a loss survivable after which the run has no quorum.

Promises: M13, K1.

Trigger: A run on alder and birch grows to three nodes with a host file that has the address of alder. Then alder is
lost.

Cause: RemoteLauncher::choose_host() and the agents compare hosts as text. Only `--join` resolves names, in
find_own_address().

Control: The host file names cedar.
"""

import os
import signal

from harness.machines import SshHosts
from harness.processes import list_process_tree, poll_until, send_signal, wait_until
from harness.scenario import Scenario, read_status, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict

ALDER_ADDRESS = "192.0.2.1"


def switch_off_host(address: str) -> None:
    option = f"ListenAddress={address}"
    servers = [int(pid) for pid in os.listdir("/proc") if pid.isdigit() and option in read_text(f"/proc/{pid}/cmdline")]
    pids = [pid for server in servers for pid in list_process_tree(server)]
    send_signal(pids, signal.SIGSTOP)
    send_signal(pids, signal.SIGKILL)


def check_claim(scenario: Scenario) -> Verdict:
    os.environ["REPRISE_DIRECT_PATHS"] = str(scenario.directory / "gate")
    program = scenario.build_program("paced_model.cpp")
    host_file = scenario.directory / "further-hosts"
    host_file.write_text("cedar\n" if scenario.is_control else f"{ALDER_ADDRESS}\n")
    scenario.enter_directory("work")
    hosts = SshHosts(scenario, ["alder", "birch", "cedar", "login"])
    run_directory = hosts.disks["login"] / "run"

    def get_position() -> int:
        return int(read_status(run_directory)["last_acknowledged_position"])

    hosts.start_launcher("login", ["alder", "birch"], "--workers", 1, "--checkpoint-interval", 0.5, "--", program)
    wait_until(get_position, "a checkpoint")
    options = ["--run-directory", "run", "--nodes", 3, "--hostfile", host_file]
    hosts.start_on_host("login", scenario.reprise, "resize", *options).wait_for_exit()
    position = get_position()
    wait_until(lambda: get_position() > position + 400, "further checkpoints")
    claim = wait_until(lambda: read_status(run_directory).get("survivable_losses"), "a claim of survivable losses")
    if claim["machine_count"] == 0:
        return True, "no false claim", claim
    switch_off_host(ALDER_ADDRESS)
    position = get_position()
    has_continued = poll_until(lambda: get_position() > position + 400, 25)
    return (
        has_continued,
        f"further checkpoints, with the claim {claim}",
        read_status(run_directory)["message"] or "those",
    )


run_scenario(check_claim)
