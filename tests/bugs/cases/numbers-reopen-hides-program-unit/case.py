"""Bug: While a task that has repeated the program's OPEN runs, INQUIRE reports the program's unit as free (status 0).

Trigger: The program then opens another file with the first free number, and reads that file in place of its table.
In the control, the task uses the unit without an OPEN.
"""

import os
import struct

from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_records(scenario: Scenario) -> Verdict:
    program = scenario.build_program("read_table.f90")
    results = []
    for index, options in enumerate(["--sequential", "--nodes 1 --workers 4"]):
        directory, barrier = scenario.create_directory(f"work-{index}"), scenario.create_directory(f"barrier-{index}")
        os.environ["REPRISE_DIRECT_PATHS"] = str(barrier)
        (directory / "table.bin").write_bytes(struct.pack("2i", 1, 2))
        (directory / "depth.bin").write_bytes(struct.pack("2i", 101, 102))
        command = [program, "control" if scenario.is_control else "trigger", barrier]
        results.append(scenario.complete_run(options, command, directory).result)
    expected = [(0, "unit 11, depth 101, record 2\n")] * 2
    return results == expected, expected, results


run_scenario(check_records)
