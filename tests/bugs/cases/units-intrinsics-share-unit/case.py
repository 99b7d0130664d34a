"""Bug: A task that uses a numbered unit only through a GNU intrinsic finds it in a later state of the program.

Trigger: The program closes the unit after the launch. The control first waits for the task.
"""

from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

RESULTS_BY_INTRINSIC = {
    "fgetc": ord("b"), "call-fgetc": ord("b"), "fputc": 0, "call-fputc": 0, "call-fseek": 0, "ftell": 1,
    "call-ftell": 1, "fnum": 1, "fstat": 3, "call-fstat": 3, "isatty": 1, "ttynam": 1, "call-ttynam": 1,
    "call-fputc-and-flush": 1,
}


def check_intrinsics(scenario: Scenario) -> Verdict:
    program = scenario.build_program("model.f90")
    for intrinsic, expected in RESULTS_BY_INTRINSIC.items():
        directory = scenario.create_directory(intrinsic)
        (directory / "table.txt").write_text("abc")
        command = [program, intrinsic, "/dev/ptmx" if "tty" in intrinsic else "table.txt", str(scenario.is_control)]
        actual = scenario.complete_run("--nodes 1 --workers 2", command, directory)
        if actual.result != (0, f"{expected}\n"):
            return False, f"{expected} from {intrinsic}", actual.describe_result()
    return True, "the sequential result of each intrinsic", "the same"


run_scenario(check_intrinsics)
