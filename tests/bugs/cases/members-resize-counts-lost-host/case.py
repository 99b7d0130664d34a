"""Bug: After a host of `reprise run` is lost for good, `reprise resize` starts one node too few and never returns. So a
lost host cannot be replaced with `resize --nodes N --hostfile`.

Promises: M5, M2.

Trigger: One of four ssh hosts is switched off, and has left the quorum. The user asks for four active nodes, with a
host file that names a further host.

Cause: Resizer::resize() counts the lost node among the staying ones, while the command waits for N running nodes.

Control: The user drains the lost node first.
"""

import os
import signal

from harness.machines import SshHosts
from harness.processes import list_process_tree, require, send_signal, wait_until
from harness.scenario import Scenario, read_status, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict

HOST_NAMES = ["alder", "birch", "cedar", "damson", "elm", "login"]


def switch_off_host(name: str) -> None:
    option = f"ListenAddress=192.0.2.{HOST_NAMES.index(name) + 1}"
    servers = [int(pid) for pid in os.listdir("/proc") if pid.isdigit() and option in read_text(f"/proc/{pid}/cmdline")]
    pids = [pid for server in servers for pid in list_process_tree(server)]
    send_signal(pids, signal.SIGSTOP)
    send_signal(pids, signal.SIGKILL)


def check_resize(scenario: Scenario) -> Verdict:
    os.environ["REPRISE_DIRECT_PATHS"] = str(scenario.directory / "gate")
    program = scenario.build_program("paced_model.cpp")
    host_file = scenario.directory / "further-hosts"
    host_file.write_text("elm\n")
    scenario.enter_directory("work")
    hosts = SshHosts(scenario, HOST_NAMES)
    run_directory = hosts.disks["login"] / "run"
    hosts.start_launcher("login", HOST_NAMES[:4], "--workers", 1, "--checkpoint-interval", 0.5, "--", program)
    wait_until(lambda: read_status(run_directory)["last_acknowledged_position"], "a checkpoint")
    switch_off_host("damson")
    wait_until(lambda: read_status(run_directory)["removed"] == [3], "the removal of node 3")
    if scenario.is_control:
        drain = hosts.start_on_host("login", scenario.reprise, "drain", "--run-directory", "run", 3).wait_for_exit()
        require(drain.status == 0, f"reprise drain failed: {drain.describe_result()}")
    options = ["--run-directory", "run", "--nodes", 4, "--hostfile", host_file]
    resize = hosts.start_on_host("login", scenario.reprise, "resize", *options).wait_for_exit(35)
    active_count = len(read_status(run_directory)["workers"])
    return (
        (resize.status, active_count) == (0, 4),
        "status 0 and 4 active nodes",
        f"{resize.describe_result()} and {active_count} active nodes",
    )


run_scenario(check_resize)
