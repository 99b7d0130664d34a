"""Bug: Field data, checkpoints and outputs cross the network in clear.

Trigger: no fault. The case records the packets of its own network namespace while three nodes run over TCP. The
control gives the program another text than the one that is searched.
Cause: only the agents kept their encryption after the handshake.
"""

import socket

from harness.processes import require
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

PRIVATE_TEXT = "confidential-7f3a91c2"
ETH_P_IP = 0x0800
SO_RCVBUFFORCE = 33


def read_packets(capture: socket.socket) -> list[bytes]:
    packets = []
    try:
        while True:
            packets.append(capture.recv(1 << 17, socket.MSG_DONTWAIT))
    except BlockingIOError:
        return packets


def check_packets(scenario: Scenario) -> Verdict:
    text = "public-text-000000000" if scenario.is_control else PRIVATE_TEXT
    command = [PYTHON, scenario.copy_source("model.py"), text]
    with socket.socket(socket.AF_PACKET, socket.SOCK_RAW) as capture:
        capture.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 28)
        capture.bind(("lo", ETH_P_IP))
        run = scenario.complete_run("--nodes 3 --workers 1 --transport tcp", command, scenario.enter_directory("case"))
        packets = read_packets(capture)
    require(run.status == 0 and run.output.split() == [text], f"the run failed: {run.describe_result()}")
    require(sum(map(len, packets)) > 2000 * len(text), "the recording lacks the transfers")
    exposed_count = sum(PRIVATE_TEXT.encode() in packet for packet in packets)
    return exposed_count == 0, "no packet with the text", f"{exposed_count} of {len(packets)}"


run_scenario(check_packets)
