"""Bug: After a takeover in a shared working directory, a log on the local disk of the lost machine starts anew.

Trigger: Each node has its own host name and its own mount at `disk`. Node 0 is lost before the program appends.

Control: No node is lost.
"""

import os

from harness.processes import kill_all, wait_for_all, wait_until
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

HOSTS = ["127.0.0.1", "127.0.0.2", "127.0.0.3"]


def check_takeover(scenario: Scenario) -> Verdict:
    work, disk = scenario.create_directory("work"), scenario.create_directory("disk")
    disks = [scenario.create_directory(f"disk-{node}") for node in range(3)]
    (disks[0] / "log").write_text("old\n")
    command = [PYTHON, scenario.copy_source("model.py"), disk / "log"]
    # A recovery takes fewer than three look-ups for no wait, and would refuse the gate as an added input.
    os.environ["REPRISE_DIRECT_PATHS"] = str(work / "gate")
    processes = []
    for node in range(3):
        script = f'hostname host-{node} && mount --bind {disks[node]} {disk} && exec "$@"'
        words = ["node", *scenario.get_node_arguments(HOSTS, node), "--workers", 1, "--run-directory", "run"]
        prefix = ["unshare", "--uts", "--mount", "sh", "-c", script, "sh"]
        processes.append(scenario.start_process([*prefix, scenario.reprise, *words, "--", *command], cwd=work))
    wait_until(lambda: "waiting" in processes[0].output, "the line of the program")
    if not scenario.is_control:
        kill_all([processes.pop(0)])
    (work / "gate").touch()
    statuses = set(wait_for_all(processes, 90))
    error = "".join(process.error for process in processes)
    logs = [(path / "log").read_text() for path in disks if (path / "log").exists()]
    if scenario.is_control:
        return (statuses, logs) == ({0}, ["old\nnew\n"]), "the continued log", (statuses, logs, error)
    is_stopped = (statuses, logs) == ({1}, ["old\n"]) and "disk/log, which this machine lacks" in error
    return is_stopped, "a stop that names the log", (statuses, logs, error)


run_scenario(check_takeover)
