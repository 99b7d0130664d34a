"""Bug: a Fortran task reads a big-endian file in native byte order, despite GFORTRAN_CONVERT_UNIT (status 0).

Trigger: the program has left unit 10 open, so the task gets a substitute number. In the control, the program closes it.
"""

import os

from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_output(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("read_depth.f90"), "control" if scenario.is_control else "trigger"]
    results = []
    for index, options in enumerate(["--sequential", "--nodes 1 --workers 4"]):
        directory = scenario.create_directory(f"work-{index}")
        os.environ["GFORTRAN_CONVERT_UNIT"] = "big_endian:10"
        (directory / "settings.txt").write_text("3\n")
        (directory / "depth.bin").write_bytes((42).to_bytes(4, "big"))
        results.append(scenario.complete_run(options, command, directory).result)
    expected = [(0, "42\n")] * 2
    return results == expected, expected, results


run_scenario(check_output)
