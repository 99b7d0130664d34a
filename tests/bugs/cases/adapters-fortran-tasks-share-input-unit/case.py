"""Bug: Concurrent Fortran tasks that read one input through one unit number take each other's rows.

Trigger: Several workers. Under -std=f2008, libgfortran also refuses to open the file twice. Control: One worker.
"""

from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

ROW_COUNT = 2000
EXPECTED_OUTPUT = f"{16 * sum(range(ROW_COUNT))}\n"


def check_sums(scenario: Scenario) -> Verdict:
    for standard in ("gnu", "f2008"):
        command = [scenario.build_program("read_table.f90", f"-std={standard}", output=f"read-{standard}")]
        directory = scenario.create_directory(standard)
        (directory / "table.txt").write_text("".join(f"{row}\n" for row in range(ROW_COUNT)))
        result = scenario.complete_run(f"--nodes 1 --workers {1 if scenario.is_control else 4}", command, directory)
        if result.result != (0, EXPECTED_OUTPUT):
            return False, EXPECTED_OUTPUT, f"{result.describe_result()} with -std={standard}"
    return True, EXPECTED_OUTPUT, result.output


run_scenario(check_sums)
