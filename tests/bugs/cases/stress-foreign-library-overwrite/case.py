"""Bug: `cp` over a loaded library that another user owns leaves wrong values on standard output (status 0).

Trigger: the model links `libsolver.so` of a colleague, who installs a new build with `cp` during the run.
"""

import os
import time

from harness.processes import require, wait_until
from harness.scenario import FIRST_USER_ID, SECOND_USER_ID, Scenario, run_scenario
from harness.verdict import Verdict


def run_attempt(scenario, attempt_index):
    # The control differs only in the owner of the library: it is the user of the run.
    owner_id = FIRST_USER_ID if scenario.is_control else SECOND_USER_ID
    library_directory = scenario.create_directory(f"libraries-{attempt_index}", owner_id)
    library = scenario.build_program(
        "solver.cpp", "-shared", "-fPIC", "-DINCREMENT=2", output=library_directory / "libsolver.so"
    )
    new_library = scenario.build_program(
        "solver.cpp", "-shared", "-fPIC", "-DINCREMENT=1000", output=library_directory / "new.so"
    )
    os.chown(library, owner_id, owner_id)
    model = scenario.build_program(
        "model.cpp", f"-L{library_directory}", "-lsolver", f"-Wl,-rpath,{library_directory}", output="model"
    )
    work = scenario.create_directory(f"work-{attempt_index}", FIRST_USER_ID)
    process = scenario.start_process(
        [scenario.reprise, "run", "--nodes", "2", "--run-directory", "run", "--quiet", "--", model],
        work,
        user_id=FIRST_USER_ID,
    )
    wait_until(lambda: process.output.count("\n") >= 2500, "2500 steps", 70)
    copy = scenario.start_process(["cp", new_library, library], library_directory, user_id=owner_id).wait_for_exit()
    require(copy.status == 0, f"cp failed: {copy.error}")
    exit_status = process.wait_for_exit(40).status
    print(process.error, end="")
    lines = process.output.splitlines()
    wrong_lines = [line for step, line in enumerate(lines, 1) if line != f"step {step} total {4 * step}"]
    return (
        exit_status == 0 and len(lines) == 3000 and not wrong_lines,
        "status 0 and 3000 lines with total = 4 * step",
        f"status {exit_status}, {len(lines)} lines, {len(wrong_lines)} wrong {wrong_lines[:2]}",
    )


def check_product(scenario: Scenario) -> Verdict:
    scenario.share_installation()
    deadline = time.monotonic() + 55
    for attempt_index in range(1 if scenario.is_control else 3):
        result = run_attempt(scenario, attempt_index)
        if not result[0] or time.monotonic() > deadline:
            break
    return result


run_scenario(check_product)
