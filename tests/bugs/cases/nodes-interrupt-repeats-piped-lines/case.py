"""Bug: After SIGINT to `reprise node`, the resume repeats the part of a batch that a full pipe has accepted.

Trigger: From step 100 on, nobody reads standard output until the node has exited.

Control: The node is not interrupted.
"""

import os
import select
import signal
import subprocess

from harness.processes import require, wait_until
from harness.scenario import Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict


def check_lines(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("stepping_model.cpp"), 130, 200]
    expected = subprocess.run(list(map(str, command)), capture_output=True, text=True, check=True).stdout
    options = [*scenario.get_node_arguments(["127.0.1.1"], 0), "--quiet", "--workers", 1, "--run-directory", "run"]
    reader, writer = os.pipe()
    node = scenario.start_reprise("node", *options, "--checkpoint-interval", 0, "--", *command, stdout=writer)
    output = b""
    # The checkpoint after step 99 waits for the earlier lines. The later ones have 160 KB.
    while b"step 100 " not in output:
        require(select.select([reader], [], [], 40)[0], f"the node prints nothing: {node.error}")
        output += os.read(reader, 4096)
    if not scenario.is_control:
        wait_until(lambda: not select.select([], [writer], [], 0)[1], "a full pipe")
        node.send_signal(signal.SIGINT)
        require(node.wait_for_exit().status == 130, f"the interrupt failed: {node.describe_result()}")
    os.close(writer)
    with open(reader, "rb") as stream:
        actual = (output + stream.read()).decode()
    if not scenario.is_control:
        node = scenario.start_reprise("node", *options, "--resume", "--", *command)
    status = node.wait_for_exit().status
    actual += node.output
    copy = read_text("run/node-0/stdout")
    return (
        (status, actual, copy) == (0, expected, expected),
        f"status 0 and {len(expected.splitlines())} lines, also in the node's copy",
        f"status {status}, {len(actual.splitlines())} lines, and {len(copy.splitlines())} in the copy",
    )


run_scenario(check_lines)
