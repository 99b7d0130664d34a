"""Bug: With --checkpoint-directory, the unresponsive local disk of a spare stops all checkpoints, and the run with
them.

Trigger: `reprise node --spares 1 --checkpoint-directory DIR` on three machines. After four checkpoints, writes to
the spare's local disk block (fsfreeze). The control omits that.
"""

import subprocess
from pathlib import Path

from harness.processes import run_checked, wait_until
from harness.scenario import Scenario, read_status, run_scenario
from harness.verdict import Verdict


def run_steps(scenario: Scenario) -> Verdict:
    program = [scenario.build_program("configurable_model.cpp"), "steps=400", "name=40"]
    expected = scenario.run_sequential(program).output
    scenario.enter_directory("case")
    Path("disk-2").mkdir()
    run_checked("mkfs.ext4", "-q", "../disk.img", "400M")
    run_checked("mount", "-o", "loop", "../disk.img", "disk-2")
    options = ["--run-directory", "disk-{index}", "--checkpoint-directory", "shared", "--spares", 1, "--workers", 1]
    nodes = scenario.start_nodes(3, *options, "--quiet", "--", *program, "sleep=500")
    wait_until(lambda: read_status("disk-0/node-0")["last_acknowledged_position"] >= 5000, "four checkpoints")
    try:
        if not scenario.is_control:
            run_checked("fsfreeze", "--freeze", "disk-2")
        status = nodes[0].poll(45)
        run_status = read_status("disk-0/node-0")
        print(run_status, nodes[0].error)
    finally:
        subprocess.call(["fsfreeze", "--unfreeze", "disk-2"], stderr=subprocess.DEVNULL)
    output = nodes[0].output
    return (
        output == expected,
        f"{expected!r} from the two active nodes",
        (
            f"status {status} and {output!r} after 45 s, in the state {run_status['state']} with the message"
            f" {run_status['message']!r} and the checkpoint at task {run_status['last_acknowledged_position']} of 12800"
        ),
    )


run_scenario(run_steps)
