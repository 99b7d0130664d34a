"""Bug: After a recovery, several nodes restored one file at once, and one restore discarded another node's write.

Trigger: the points of an index launch write disjoint records of preallocated files, and a program is killed after
a checkpoint. The control omits the kills.
"""

import os
from pathlib import Path

from harness.runs import LocalRun, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

RECORD_BYTES = 80
INPUTS = {f"records-{index}.bin": "\0" * 4_000_000 for index in range(10)}


def complete_run(scenario: Scenario, options: list[object], should_kill: bool) -> LocalRun:
    run = LocalRun(scenario, INPUTS)
    gates = scenario.create_directory(run.directory / "gates")
    os.environ["REPRISE_DIRECT_PATHS"] = str(gates)
    run.start_launcher(options, [PYTHON, scenario.directory / "model.py"])
    for step in (9, 19, 29, 39):
        run.wait_for_line(f"step {step} ")
        if should_kill:
            scenario.signal_program(run.run_directory, 1)
        Path(gates, str(step)).touch()
    run.wait_for_exit()
    return run


def check_records(scenario: Scenario) -> Verdict:
    scenario.copy_source("small_model.py")
    scenario.copy_source("model.py")
    expected = complete_run(scenario, ["--sequential"], False).read_files()
    run = complete_run(scenario, ["--nodes", 6, "--checkpoint-interval", 0], not scenario.is_control)
    status, actual = run.wait_for_exit(), run.read_files()
    wrong_records = [
        divmod(offset // RECORD_BYTES, 6)
        for name in INPUTS
        for offset in range(0, 40 * 6 * RECORD_BYTES, RECORD_BYTES)
        if actual[name][offset:offset + RECORD_BYTES] != expected[name][offset:offset + RECORD_BYTES]
    ]
    outcome = format_outcome(run, status, f"wrong records at (step, point) {wrong_records}")
    return (status, wrong_records) == (0, []), "status 0 and the sequential file", outcome


run_scenario(check_records)
