"""Bug: `reprise collect` after a crash during a commit deletes the copies of outputs that the resume does not write
again.

Trigger: `--output-location local` on 3 machines with a site's etcd. The run ends after etcd has stored a commit
record and before the agents have saved it (a proxy drops the reply). `reprise collect`; `--resume` to the end;
`reprise collect`.
"""

import signal
import socket
import subprocess
import threading

from harness.machines import LoopbackMachines
from harness.processes import require, stop_all, wait_for_all, wait_until
from harness.scenario import Scenario, run_scenario
from harness.trees import read_tree
from harness.verdict import Verdict

ETCD_PORT, PROXY_PORT = 14900, 14902


class Proxy:
    """Forwards connections to etcd. With `is_dropping_replies`, drops all replies from the next commit on."""

    def __init__(self):
        self.is_dropping_replies = False
        self.has_dropped_commit = False
        self.listener = socket.create_server(("127.0.0.1", PROXY_PORT))
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        for _ in range(10000):
            client = self.listener.accept()[0]
            server = socket.create_connection(("127.0.0.1", ETCD_PORT))
            for arguments in ((client, server, False), (server, client, True)):
                threading.Thread(target=self.copy_bytes, args=arguments, daemon=True).start()

    def copy_bytes(self, source, destination, is_reply):
        try:
            while data := source.recv(65536):
                self.has_dropped_commit |= is_reply and self.is_dropping_replies and b"response_put" in data
                if not (is_reply and self.is_dropping_replies and self.has_dropped_commit):
                    destination.sendall(data)
            destination.shutdown(socket.SHUT_WR)
        except OSError:
            pass


def start_etcd(scenario):
    client_url, peer_url = f"http://127.0.0.1:{ETCD_PORT}", f"http://127.0.0.1:{ETCD_PORT + 1}"
    scenario.start_process(
        [
            "etcd",
            "--data-dir",
            scenario.directory / "etcd",
            "--listen-client-urls",
            client_url,
            "--advertise-client-urls",
            client_url,
            "--listen-peer-urls",
            peer_url,
            "--initial-advertise-peer-urls",
            peer_url,
            "--initial-cluster",
            f"default={peer_url}",
        ]
    )
    wait_until(lambda: f":{ETCD_PORT}" in subprocess.check_output(["ss", "-Hltn"], text=True), "etcd", 15)


def run_steps(scenario: Scenario) -> Verdict:
    scenario.enter_directory("case")
    model = scenario.build_program("configurable_model.cpp")
    program = [model, "steps=500", "name=200", "file=20", "store=400", "print=10", "sleep=300"]
    scenario.run_sequential([*program, "sleep=0"])
    expected = read_tree(scenario.directory / "reference/out")
    start_etcd(scenario)
    proxy = Proxy()
    machines = LoopbackMachines(scenario, 3)
    options = [
        "--output-location",
        "local",
        "--checkpoint-interval",
        600,
        "--etcd-endpoints",
        f"http://127.0.0.1:{PROXY_PORT}",
    ]

    def collect_outputs():
        collectors = machines.start_commands("collect")
        require(wait_for_all(collectors) == [0] * 3, f"reprise collect failed: {collectors[0].describe_result()}")
        print(collectors[0].output, end="")

    # The run is interrupted after etcd has stored the record of step-400, and before the agents have learnt that.
    nodes = machines.start_commands("node", *options, "--", *program)
    wait_until(lambda: "step 220 " in nodes[0].output, "the line of step 220", 30)
    proxy.is_dropping_replies = True
    wait_until(lambda: proxy.has_dropped_commit, "the commit of step-400", 30)
    stop_all(nodes, signal.SIGINT)
    proxy.is_dropping_replies = False
    if not scenario.is_control:
        collect_outputs()
    nodes = machines.start_commands("node", *options, "--resume", "--", *program)
    require(wait_for_all(nodes, 40) == [0] * 3, f"the resume failed: {nodes[0].describe_result()}")
    print(nodes[0].error, end="")
    collect_outputs()
    files = read_tree(machines.disks[0] / "out")
    missing_names = [name for name, content in expected.items() if files.get(name) != content]
    return (
        not missing_names,
        f"all {len(expected)} files on machine 0",
        f"status 0 from every command, and {len(missing_names)} missing: {missing_names[:8]}",
    )


run_scenario(run_steps)
