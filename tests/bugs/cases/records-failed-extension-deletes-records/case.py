"""Bug: An extension that fails in its repeated steps deletes the finished run's later records, without a copy.

Promise: H3. The `final` checkpoint that covers those records is still listed.
Trigger: The user archives an input that the finished run has consumed, and extends the run. The extension falls back to
an earlier checkpoint, and `main` ends with an exception or an exit status of 1. The control keeps the input.
Cause: The exit of the program calls `truncate_histories(true)` whatever its status, as for a shorter run that has
succeeded.
"""

from harness.processes import require
from harness.runs import LocalRun, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

DAY_COUNT = 12


def check_extension(scenario: Scenario) -> Verdict:
    run = LocalRun(scenario, {"discharge.txt": "2.5"})
    model = [PYTHON, scenario.copy_source("model.py")]
    options = ["--nodes", 2, "--checkpoint-interval", 60]
    status = run.run_to_end(options, [*model, DAY_COUNT])
    require(status == 0, f"the first invocation gave {format_outcome(run, status, '')}")
    chunks = {name: content for name, content in run.read_files().items() if "/level/" in name and "/." not in name}
    require(len(chunks) == DAY_COUNT, f"the first invocation has written the chunks {list(chunks)}")
    if not scenario.is_control:
        (run.working_directory / "discharge.txt").unlink()
    status = run.run_to_end([*options, "--resume"], [*model, DAY_COUNT + 4])
    files = run.read_files()
    kept_count = sum(files.get(name) == content for name, content in chunks.items())
    return (
        kept_count == DAY_COUNT,
        f"all {DAY_COUNT} records",
        f"{kept_count} of them after {format_outcome(run, status, '')}",
    )


run_scenario(check_extension)
