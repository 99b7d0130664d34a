"""Bug: An agent whose disk has failed uses freed memory: it prints heap bytes and crashes, or never exits.

Trigger: `reprise node` on 3 machines and a spare, default settings. The XFS file system of the spare's run
directory starts to return EIO. In the control, it does not fail.

In the control, the disk does not fail.
"""


from harness.disk_image import DiskImage
from harness.machines import NetworkMachines
from harness.processes import poll_until, require
from harness.scenario import Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict

NODE_COUNT, SPARE_NODE = 4, 3


def check_exit(scenario: Scenario) -> Verdict:
    model = scenario.build_program("output_writer.cpp", output="model")
    machines = NetworkMachines(scenario, NODE_COUNT)
    disk = DiskImage(f"machine-{SPARE_NODE}/run", "xfs")
    for node in range(NODE_COUNT):
        machines.start_node(node, ["--spares", 1], [model])
    require(poll_until(lambda: machines.get_acknowledged_position() > 0, 30), "no checkpoint")
    if not scenario.is_control:
        disk.discard_unsynced_writes()
    require(machines.agents[0].poll(30) == 0, "the healthy nodes did not finish the run")
    status = machines.agents[SPARE_NODE].poll(25)
    return (
        status is not None and status >= 0,
        "the spare's agent to exit with a status within 25 s of the end of the run",
        (
            f"{'no exit' if status is None else f'return code {status}'}; its standard error ends with "
            f"{ascii(read_text(f'node-{SPARE_NODE}.stderr').splitlines()[-1:])}"
        ),
    )


run_scenario(check_exit)
