"""Bug: An embedded interpreter loses buffered data unless the main thread both starts it and ends the process.

Trigger: another thread runs the model, or calls `exit`; a static destructor calls Python; or only a shared library
links the interpreter. A table and a NetCDF file stay open. The control does everything in `main`.
"""

import os

from harness.processes import run_checked
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict

READ_DATASET = "import netCDF4, sys; print(getattr(netCDF4.Dataset(sys.argv[1]), 'last_step', None))"


def check_files(scenario: Scenario) -> Verdict:
    program = scenario.build_program("model.cpp", "-lreprise_python", "-lnetcdf")
    library = scenario.build_program("model.cpp", "-shared", "-fPIC", "-lreprise_python", "-lnetcdf", output="model.so")
    run_checked("gcc", library, "-o", scenario.directory / "driver")
    scenario.copy_source("diagnostics.py")
    os.environ["PYTHONPATH"] += f":{scenario.directory}"
    modes = ["main"] if scenario.is_control else ["thread", "thread-exit", "destructor", "model-netcdf", "library"]
    results = {}
    for mode in modes:
        directory = scenario.create_directory(mode)
        command = [scenario.directory / "driver" if mode == "library" else program, mode]
        result = scenario.complete_run("--nodes 1 --workers 1", command, directory)
        if result.status != 0:
            return False, f"status 0 in the mode {mode}", result.describe_result()
        last_step = run_checked(PYTHON, "-c", READ_DATASET, directory / "levels.nc")
        results[mode] = result.status, read_text(directory / "table.csv"), last_step.strip()
    expected = dict.fromkeys(modes, (0, "1\n2\nend\n", "2"))
    return results == expected, expected, results


run_scenario(check_files)
