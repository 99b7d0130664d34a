"""Bug: Promise: T6 (memory stays bounded also on a stream that never repeats); docs/architecture.md#bounds lists no
such table. No wrong answer.

Trigger: plain use, no fault, 2 or more nodes with the default `--placement auto`. The point count of an index
launch without accesses

--control keeps that count constant.
"""


from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

MAX_GROWTH_MIB = 15


def check_memory(scenario: Scenario) -> Verdict:
    command = [
        scenario.build_program("varying_points.cpp", "-O2"),
        "constant" if scenario.is_control else "varying",
        3600,
    ]
    # Without tracing, the bounded cache of recordings does not contribute to the growth.
    run = scenario.complete_run("--nodes 2 --workers 1 --tracing off", command, scenario.directory, 200)
    require(run.status == 0, run.describe_result())
    sizes = [int(line) for line in run.output.split()]
    return (
        sizes[-1] - sizes[0] <= MAX_GROWTH_MIB,
        f"at most {MAX_GROWTH_MIB} MiB of growth after the first sixth of the run",
        f"{sizes[-1] - sizes[0]} MiB (samples {sizes})",
    )


run_scenario(check_memory)
