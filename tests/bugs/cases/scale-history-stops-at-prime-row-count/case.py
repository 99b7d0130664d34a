"""Bug: A history stores a whole level as one chunk if the row count is prime, and from 2 GiB on the run ends in an
error.

Promises: H1, T4, and "A record has one file for each 4 MiB of an array" (docs/history-and-forcing.md).
Trigger: `append_fields` of doubles on a grid of 16,384 x 16,411 x 2 cells. The control has 16,416 rows. A smaller level
is written, but one task gathers and compresses all of it.
Cause: choose_chunk_shape (src/zarr/zarr_format.cpp) raises the row count of a chunk until it divides the length of the
axis, without an upper limit. Blosc compresses under 2 GiB.
"""

from harness.scenario import Scenario, run_scenario
from harness.verdict import Outcome, Verdict


def check_product(scenario: Scenario) -> Verdict:
    model = scenario.build_program("model.cpp")
    work = scenario.create_directory("work")
    process = scenario.complete_run(
        "--nodes 1 --workers 1", [model, 16416 if scenario.is_control else 16411], work, 120
    )
    is_exact = process.result == (0, "appended\n") and any((work / "history.zarr/salinity").glob("0.1.*"))
    outcome = Outcome.PASSES if is_exact else Outcome.STOPS if process.status == 1 else Outcome.FAILS
    return outcome, "status 0 and a record with both levels", process.describe_result()


run_scenario(check_product)
