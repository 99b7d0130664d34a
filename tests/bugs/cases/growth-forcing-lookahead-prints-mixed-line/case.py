"""Bug: Lines with values from different copies of a forcing file are printed before the run stops.

Trigger: One machine's copy of a later file differs, and each step loads the series first at a later time and then at
the present one. The control loads the two times in ascending order.
"""

from pathlib import Path

import netCDF4
import numpy as np

from harness.runs import Cluster
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.trees import read_tree
from harness.verdict import Verdict


def write_forcing(directory: Path, index: int, offset: float = 0) -> None:
    (directory / "forcing").mkdir(exist_ok=True)
    with netCDF4.Dataset(directory / f"forcing/{index}.nc", "w") as dataset:
        dataset.createDimension("time", 2)
        dataset.createDimension("x", 24)
        times = dataset.createVariable("time", "f8", ("time",))
        times.units = "seconds since 1970-01-01"
        times[:] = [2 * index, 2 * index + 1]
        dataset.createVariable("u", "f8", ("time", "x"))[:] = np.arange(48).reshape(2, 24) + offset


def check_lines(scenario: Scenario) -> Verdict:
    source = scenario.create_directory("source")
    for index in range(7):
        write_forcing(source, index)
    command = [PYTHON, scenario.copy_source("model.py"), *([0, 1] if scenario.is_control else [1, 0])]
    expected_lines, _ = scenario.run_reference(command, read_tree(source))
    cluster = Cluster(scenario, 3, read_tree(source))
    write_forcing(cluster.get_working_directory(2), 3, 1000)
    status = cluster.run_to_end([], command)
    wrong_lines = [line for line in cluster.read_lines() if line not in expected_lines]
    return status == 1 and not wrong_lines, "status 1 and no wrong line", f"status {status} and {wrong_lines}"


run_scenario(check_lines)
