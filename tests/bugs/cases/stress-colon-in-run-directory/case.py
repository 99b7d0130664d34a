"""Bug: A colon in the run directory's path disables the pinned libraries.

Trigger: `--run-directory tide-2027-01-08T14:36` (as from `date -Iminutes`); a library is rebuilt during the run;
one program is killed.
"""

import os

from harness.processes import ScenarioError
from harness.runs import select_error
from harness.scenario import Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict


def check_product(scenario: Scenario) -> Verdict:
    library_directory = scenario.create_directory("libraries")
    library = scenario.build_program(
        "solver.cpp", "-shared", "-fPIC", "-DINCREMENT=2", output=library_directory / "libsolver.so"
    )
    new_library = scenario.build_program(
        "solver.cpp", "-shared", "-fPIC", "-DINCREMENT=1000", output=library_directory / "new.so"
    )
    model = scenario.build_program(
        "model.cpp", f"-L{library_directory}", "-lsolver", f"-Wl,-rpath,{library_directory}", output="model"
    )
    work = scenario.create_directory("work")
    run_directory = work / ("tide-2027-01-08T14-36" if scenario.is_control else "tide-2027-01-08T14:36")
    process = scenario.start_process(
        [scenario.reprise, "run", "--nodes", "2", "--run-directory", run_directory, "--quiet", "--", model], work, "run"
    )
    scenario.wait_for_checkpoint(run_directory)
    if not list((run_directory / "pinned-code").rglob("libsolver.so")):
        raise ScenarioError("the run has no pinned copy of libsolver.so")
    os.rename(new_library, library)  # A rebuild gives the path a new inode.
    scenario.signal_program(run_directory, 1)
    exit_status = process.wait_for_exit(40).status
    print(read_text("run.stderr"), end="")
    is_equal = read_text("run.stdout") == "".join(f"step {step} total {4 * step}\n" for step in range(1, 401))
    return (
        exit_status == 0 and is_equal,
        "status 0 and the output of the pinned code",
        (
            f"status {exit_status}, output {'equal' if is_equal else 'incomplete'}:"
            f" {select_error(read_text('run.stderr'))}"
        ),
    )


run_scenario(check_product)
