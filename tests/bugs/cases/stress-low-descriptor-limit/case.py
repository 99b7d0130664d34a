"""Bug: With a hard `ulimit -n` below 214, `reprise run` hangs without a message.

Trigger: `prlimit --nofile=128 reprise run -- ./model`.
"""

import subprocess

from harness.scenario import Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict


def check_product(scenario: Scenario) -> Verdict:
    model = scenario.build_program("single_task.cpp", output="model")
    # An open standard input without data behaves like a terminal.
    exit_status = (
        scenario.start_process(
            ["prlimit", f"--nofile={256 if scenario.is_control else 128}", scenario.reprise, "run", "--", model],
            scenario.create_directory("work"),
            "run",
            stdin=subprocess.PIPE,
        )
        .wait_for_exit(20)
        .status
    )
    output, error = read_text("run.stdout"), read_text("run.stderr")
    is_refused = exit_status in (1, 2) and any(
        word in error for word in ("open files", "descriptor", "ulimit", "NOFILE")
    )
    return (
        is_refused or (exit_status == 0 and output == "level 1\n"),
        "the result, or an error that names the limit, within 20 s",
        f"status {exit_status}, output {output!r}, standard error {error[:200]!r}",
    )


run_scenario(check_product)
