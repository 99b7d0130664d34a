"""Bug: Once a node has been drained, `reprise run` never gives up, although none of its other hosts can start an agent.

Promise: N8.

Trigger: One of three ssh hosts is drained. The other two then lose their agents and their working directories, so that
each attempt fails at once. Hosts that are switched off have the same effect, but the launcher should then wait for 5
minutes.

Cause: RemoteLauncher::handle_disconnection() gives up only if all nodes have failed, which a drained one never does.

Control: No node is drained, and all three hosts fail.
"""

import os
import shutil
import signal

from harness.machines import SshHosts
from harness.processes import get_arguments, list_process_tree, require, send_signal, wait_until
from harness.scenario import Scenario, read_status, run_scenario
from harness.verdict import Verdict

HOST_NAMES = ["alder", "birch", "cedar"]


def list_agents() -> list[int]:
    pids = [int(name) for name in os.listdir("/proc") if name.isdigit()]
    return [pid for pid in pids if get_arguments(pid)[1:2] == ["remote-agent"]]


def check_exit(scenario: Scenario) -> Verdict:
    os.environ["REPRISE_DIRECT_PATHS"] = str(scenario.directory / "gate")
    program = scenario.build_program("paced_model.cpp")
    scenario.enter_directory("work")
    hosts = SshHosts(scenario, [*HOST_NAMES, "login"])
    for disk in hosts.disks.values():
        (disk / "case").mkdir()
    words = [*hosts.ssh.format_launcher(HOST_NAMES), "--workers", 1, "--checkpoint-interval", 0.5, "--", program]
    launcher = hosts.start_on_host("login", "env", "--chdir", "case", *words)
    run_directory = hosts.disks["login"] / "case/run"
    wait_until(lambda: read_status(run_directory)["last_acknowledged_position"], "a checkpoint")
    if not scenario.is_control:
        drain = hosts.start_on_host(
            "login", scenario.reprise, "drain", "--run-directory", "case/run", 2
        ).wait_for_exit()
        require(drain.status == 0, f"reprise drain failed: {drain.describe_result()}")
        wait_until(lambda: len(list_agents()) == 2, "the exit of the drained agent")
    pids = [pid for agent in list_agents() for pid in list_process_tree(agent)]
    send_signal(pids, signal.SIGSTOP)
    for name in HOST_NAMES:
        shutil.rmtree(hosts.disks[name] / "case")
    send_signal(pids, signal.SIGKILL)
    return launcher.wait_for_exit(40).status == 1, "status 1 within 40 s", launcher.describe_result()


run_scenario(check_exit)
