"""Bug: On separate disks, the checkpoints of an unfinished run list every history record, which a restart reads.

Trigger: 300 records against 10. In the control, the machines share the working directory.
"""

from harness.network import Network
from harness.processes import require
from harness.runs import Cluster
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

MODEL = """
import sys, reprise
runtime = reprise.Runtime()
level = runtime.create_field("level", runtime.create_partition(2, 2))
for day in range(int(sys.argv[1])):
    runtime.append_fields("history.zarr", {"level": level}, day)
runtime.wait(runtime.request_checkpoint())
sys.exit(3)
"""


def check_sizes(scenario: Scenario) -> Verdict:
    network, sizes = Network(2), []
    for record_count in (10, 300):
        cluster = Cluster(scenario, 2, is_working_directory_shared=scenario.is_control, network=network)
        status = cluster.run_to_end(["--checkpoint-interval", 1000], [PYTHON, "-c", MODEL, record_count], 120)
        require(status == 3, f"status {status}: {cluster.read_error()}")
        sizes.append(max(path.stat().st_size for path in cluster.get_node_directory(0).rglob("[0-9]*.pack")))
    return sizes[1] < sizes[0] + 10_000, f"a largest file of about {sizes[0]} bytes", sizes[1]


run_scenario(check_sizes)
