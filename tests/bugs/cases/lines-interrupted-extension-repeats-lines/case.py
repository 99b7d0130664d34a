"""Bug: An extension or a branch that is interrupted before its first commit repeats its lines at the next resume.

Trigger: SIGINT follows the first line of the extension or branch. In the control, nothing interrupts it.
"""

import os
import signal

from harness.processes import require, wait_until
from harness.runs import Cluster, LocalRun
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

OPTIONS = ["--checkpoint-interval", 600]


def check_lines(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("branching_model.cpp"), "name=10", "last_name=10", "latest=1", "read=1"]
    expected = scenario.run_reference([*command, "steps=30"])[0][9:]

    def count_repeats(run: LocalRun | Cluster, resume_options: list[str]) -> int:
        require(run.run_to_end(OPTIONS, [*command, "steps=12"], 90) == 0, f"the first run failed: {run.read_error()}")
        line_count = len(run.read_lines())
        start_run = run.start_launcher if isinstance(run, LocalRun) else run.start_nodes
        os.environ["PAUSE_STEP"] = "0" if scenario.is_control else "20"
        start_run([*OPTIONS, *resume_options], [*command, "steps=30"])
        del os.environ["PAUSE_STEP"]
        wait_until(lambda: len(run.read_lines()) > line_count, "a line of the second command", 90)
        for process in [run.launcher] if isinstance(run, LocalRun) else run.agents.values():
            if not scenario.is_control:
                process.send_signal(signal.SIGINT)
        if run.wait_for_exit(90) != 0:
            status = run.run_to_end([*OPTIONS, "--resume"], [*command, "steps=30"], 90)
            require(status == 0, f"the resume failed: {run.read_error()}")
        lines = run.read_lines()[line_count:]
        require(set(expected[1:]) <= set(lines) <= set(expected), f"other lines: {lines[:3]} and {lines[-3:]}")
        return len(lines) - len(set(lines))

    repeat_counts = [
        count_repeats(LocalRun(scenario), ["--resume"]),
        count_repeats(LocalRun(scenario), ["--resume-from", "step-10"]),
        count_repeats(Cluster(scenario, 1), ["--resume"]),
    ]
    return repeat_counts == [0, 0, 0], "no repeated line", repeat_counts


run_scenario(check_lines)
