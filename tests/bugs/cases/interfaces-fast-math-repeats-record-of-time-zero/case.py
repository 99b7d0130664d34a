"""Bug: In a program linked with -Ofast or -ffast-math, a recovery writes the record of time 0 twice, with status 0.

Promise: H1 (each record once after any recovery), H6, R9.
Trigger: the history begins at time 0, and a node fails before the first checkpoint. A hot start that repeats the record
has the same effect. If the store already has a second record, the run stops with "other records" instead.
Cause: HistoryStore::append_records (src/history/history_store.cpp) counts the records until nextafter(0, -inf), which
is subnormal. The publishing thread has the program's denormals-are-zero mode, in which 0 is not above it.
Control: the program is built without the option.
"""

import os

import zarr
from harness.processes import wait_until
from harness.runs import LocalRun, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict


def check_recovery(scenario: Scenario) -> Verdict:
    gate = scenario.create_directory("gates") / "continue"
    os.environ.update(REPRISE_DIRECT_PATHS=str(gate.parent), GATE_PATH=str(gate))
    program = scenario.build_program("model.c", *([] if scenario.is_control else ["-Ofast"]))
    run = LocalRun(scenario)
    path = run.working_directory / "history.zarr"

    def read_times() -> list[float]:
        return zarr.open_consolidated(str(path), mode="r")["time"][:].tolist() if read_text(path / ".zmetadata") else []

    run.start_launcher(["--nodes", 2, "--checkpoint-interval", 1000], [program])
    wait_until(read_times, "the first record", 15)
    scenario.signal_program(run.run_directory, 1)
    wait_until(lambda: run.query_status().get("epoch", 0) > 1, "the recovery")
    gate.touch()
    status = run.wait_for_exit()
    return (status, read_times()) == (0, [0, 1, 2]), "the times [0, 1, 2]", format_outcome(run, status, read_times())


run_scenario(check_recovery)
