"""Bug: Promises: B3, U1 (`--resume` continues from the newest checkpoint that the directory's run has), U2 (a refusal
leaves the checkpoints).

Trigger: no fault. `--etcd-endpoints`; a stopped run directory is copied (a backup, or a branch); the original is
resumed; then the copy is resumed.

The control resumes the copy without having resumed the original.
"""

import shutil
import signal
import socket
import subprocess

from harness.processes import poll_until, require
from harness.scenario import Scenario, read_status, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict, select_outcome

CLIENT_URL, PEER_URL = "http://127.0.0.1:11379", "http://127.0.0.1:11380"


def is_etcd_listening():
    with socket.socket() as connection:
        return connection.connect_ex(("127.0.0.1", 11379)) == 0


def check_copy(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("stepping_model.cpp", output="model"), "1500", "0"]
    reference = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
    scenario.start_process(
        [
            "etcd",
            "--data-dir",
            "etcd-data",
            "--listen-client-urls",
            CLIENT_URL,
            "--advertise-client-urls",
            CLIENT_URL,
            "--listen-peer-urls",
            PEER_URL,
        ],
        name="etcd",
    )
    require(poll_until(is_etcd_listening, 20), "etcd did not start")
    options = ["--nodes", 3, "--etcd-endpoints", CLIENT_URL, "--run-directory"]
    launcher = scenario.start_reprise("run", *options, "run", "--", *command, name="first")
    require(poll_until(lambda: read_status("run")["last_acknowledged_position"] > 0, 30), "no checkpoint")
    launcher.send_signal(signal.SIGTERM)
    require(launcher.poll(30) == 143, "the run did not stop")
    position = read_status("run")["last_acknowledged_position"]
    shutil.copytree("run", "copy", symlinks=True)
    if not scenario.is_control:
        require(
            scenario.start_reprise("run", *options, "run", "--resume", "--", *command, name="second").poll(40) == 0,
            "the original did not finish",
        )
    launcher = scenario.start_reprise("run", *options, "copy", "--resume", "--", *command, name="copy")
    exit_status = launcher.poll(25)
    is_correct = exit_status == 0 and read_text("copy.stdout") == reference.communicate()[0]
    actual = f"status {exit_status}; {read_text('copy.stderr').splitlines()[:1]}"
    is_refused = False
    if not is_correct:
        launcher.send_signal(signal.SIGINT)
        launcher.poll(10)
        listing = subprocess.run(
            [scenario.reprise, "checkpoints", "--run-directory", "copy"], capture_output=True, text=True, check=False
        )
        is_refused = exit_status in (1, 2) and listing.returncode == 0
        actual += f"; reprise checkpoints then has status {listing.returncode}: {listing.stderr[:100]}"
    return (
        select_outcome(is_correct, is_refused),
        f"the copy to continue from task {position} and finish with status 0",
        actual,
    )


run_scenario(check_copy)
