"""Bug: After the loss of rank 0's machine, `--resume` accepts a change to forcing that only that machine had read.

Trigger: On separate disks, rank 0's machine is lost for good. The first chunk of the first record is then changed on
the others. In the control no machine is lost, and the resume must be refused too.
"""

import os

import numpy as np
import xarray
import zarr

from harness.processes import require, wait_until
from harness.runs import Cluster
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

MODEL = """
import os, sys, time, reprise
runtime = reprise.Runtime()
tiles = runtime.create_partition(4, 4)
wind = runtime.create_field("wind", tiles)
for step in range(int(sys.argv[1])):
    runtime.load_forcing("wind.zarr", {"u10": wind}, tiles, step)
    if step in (39, 79):
        runtime.wait(runtime.request_checkpoint())
    while step == 39 and os.path.exists(sys.argv[2]):
        print("paused", file=sys.stderr, flush=True)
        time.sleep(0.1)
"""


def check_resume(scenario: Scenario) -> Verdict:
    gate = scenario.create_directory("faults") / "gate"
    os.environ["REPRISE_DIRECT_PATHS"] = str(gate.parent)
    cluster = Cluster(scenario, 4)
    times = ("time", np.arange(90.0), {"units": "seconds since 1970-01-01"})
    for index in range(4):
        xarray.Dataset({"u10": (("time", "x"), np.ones((90, 4)))}, {"time": times}).to_zarr(
            cluster.get_working_directory(index) / "wind.zarr", encoding={"u10": {"chunks": (1, 1)}})
    options = ["--checkpoint-interval", 1000]
    gate.touch()
    cluster.start_nodes(options, [PYTHON, "-c", MODEL, 80, gate])
    wait_until(lambda: "paused" in cluster.agents[0].error, "the first checkpoint")
    if not scenario.is_control:
        cluster.kill_node(0)
    gate.unlink()
    require(cluster.wait_for_exit() == 0, cluster.read_error())
    for index in list(cluster.agents):
        zarr.open(str(cluster.get_working_directory(index) / "wind.zarr/u10"), mode="r+")[0, 0] = 7
        cluster.start_node(index, [*options, "--resume", "--startup-timeout", 2], [PYTHON, "-c", MODEL, 85, gate])
    status = cluster.wait_for_exit()
    return status == 1 and "wind.zarr" in cluster.read_error(), "a refusal", f"status {status}: {cluster.read_error()}"


run_scenario(check_resume)
