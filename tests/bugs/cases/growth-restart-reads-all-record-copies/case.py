"""Bug: On separate disks, a restart reads every copy of every history record before its first checkpoint.

Trigger: a run of 64 records of 2 MiB is resumed. The control has 18. A missing old copy must be rebuilt.
"""

from pathlib import Path

from harness.processes import kill_all, require, wait_until
from harness.runs import Cluster
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

MODEL = """
import signal, sys, numpy, reprise
def fill_tile(level: reprise.Write):
    level[:] = numpy.random.default_rng(1).integers(0, 1 << 63, len(level))
runtime = reprise.Runtime()
tiles = runtime.create_partition(1 << 18, 2)
level = runtime.create_field("level", tiles, "i8")
runtime.launch_index(fill_tile, 2, level[tiles])
for day in range(int(sys.argv[1])):
    level[0] = day
    runtime.append_fields("history.zarr", {"level": level}, day)
    runtime.wait(runtime.request_checkpoint())
print("paused", file=sys.stderr, flush=True)
signal.pause()
"""


def run_until_paused(cluster: Cluster, record_count: int, *options: str) -> int:
    """Returns the MiB that the agents have read."""
    cluster.start_nodes(["--checkpoint-interval", 1000, *options], [PYTHON, "-c", MODEL, record_count])
    wait_until(lambda: any("paused" in agent.error for agent in cluster.agents.values()), f"{record_count} records")
    byte_count = sum(int(Path(f"/proc/{agent.pid}/io").read_text().split()[1]) for agent in cluster.agents.values())
    kill_all(list(cluster.agents.values()))
    return byte_count >> 20


def check_reads(scenario: Scenario) -> Verdict:
    cluster = Cluster(scenario, 2)
    run_until_paused(cluster, 15)
    short_reads = run_until_paused(cluster, 16, "--resume")
    record_count = 18 if scenario.is_control else 64
    run_until_paused(cluster, record_count - 1, "--resume")
    long_reads = run_until_paused(cluster, record_count, "--resume")
    copies = list(cluster.get_node_directory(1).rglob("output-*.pack"))
    require(copies, "node 1 has no copies")
    oldest_copy = min(copies, key=lambda path: path.stat().st_mtime_ns)
    oldest_copy.unlink()
    run_until_paused(cluster, record_count + 1, "--resume")
    return (long_reads < short_reads + 96 and oldest_copy.exists(), f"about {short_reads} MiB of reads, and a new copy",
            f"{long_reads} MiB, {oldest_copy.exists()}")


run_scenario(check_reads)
