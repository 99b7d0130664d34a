"""A script that precedes an empty model, and for which the runtime has only a stop."""

from collections.abc import Callable
from pathlib import Path

from harness.scenario import Scenario
from harness.verdict import Verdict, select_outcome


def check_script(scenario: Scenario, script: str, read_result: Callable[[], object], expected: object,
                 directory: Path, user_id: int | None = None) -> Verdict:
    command = ["bash", "-c", f'{script} && exec "$0"', scenario.build_program("empty_model.c")]
    launcher = [scenario.reprise, "run", "--quiet", "--nodes", 2, "--run-directory", "run", "--"]
    process = scenario.start_process([*launcher, *command], directory, user_id=user_id).wait_for_exit(40)
    result = read_result()
    return (
        select_outcome((process.status, result) == (0, expected), process.status == 1),
        f"status 0 and {expected!r}",
        f"{process.describe_result()} and {result!r}",
    )
