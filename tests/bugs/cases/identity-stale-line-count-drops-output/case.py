"""Bug: The line count of an overwritten run makes --resume drop lines of standard output, with status 0.

Trigger: The ssh launcher on three hosts with their own disks. Run A is launched on alpha and stopped after 1,500
lines. Run B replaces it with --overwrite on the same hosts, launched on host beta, and is stopped earlier than A
was. B is resumed from alpha. No fault. The control launches B's --overwrite on alpha too.
"""

import signal

from harness.machines import SshHosts
from harness.processes import require, wait_until
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

HOST_NAMES = ["alpha", "beta", "gamma"]


def run_steps(scenario: Scenario) -> Verdict:
    program = [scenario.build_program("configurable_model.cpp"), "steps=2400", "print=1"]
    expected_lines = scenario.run_sequential([*program, "seed=2"]).output.splitlines()
    scenario.enter_directory("case")
    hosts = SshHosts(scenario, HOST_NAMES)

    def run_launcher(launcher_host: str, options: list[str], seed: int, stop_line_count: int | None) -> list[str]:
        arguments = ["--quiet", "--workers", 1, *options, "--", *program, "sleep=50", f"seed={seed}"]
        launcher = hosts.start_launcher(launcher_host, HOST_NAMES, *arguments)
        if stop_line_count is not None:
            wait_until(lambda: launcher.output.count("\n") >= stop_line_count, f"{stop_line_count} lines")
            launcher.send_signal(signal.SIGTERM)
        expected_status = 0 if stop_line_count is None else 143
        require(launcher.wait_for_exit(40).status == expected_status, launcher.describe_result())
        return launcher.output.splitlines()

    run_launcher("alpha", [], 1, 1500)
    lines = run_launcher("alpha" if scenario.is_control else "beta", ["--overwrite"], 2, 100)
    lines += run_launcher("alpha", ["--resume"], 2, None)
    missing_lines = [line for line in expected_lines if line not in lines]
    return (
        not missing_lines,
        f"status 0 and all {len(expected_lines)} lines of run B",
        f"status 0 and {len(missing_lines)} missing lines {missing_lines[:1] + missing_lines[-1:]}",
    )


run_scenario(run_steps)
