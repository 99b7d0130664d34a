"""Bug: With `./model >> log & tail -f log`, a recovery loses all later lines of standard output; `tail -F` repeats
lines.

Trigger: The script is `: > log; ./model >> log & tail -n +1 -f --pid=$! log`, and one agent is killed. SIGTERM and
`--resume` have the same effect.

Control: No fault.
"""

import signal
import time

from harness.processes import require, send_signal, wait_until
from harness.scenario import Scenario, find_agent, read_status, run_scenario
from harness.verdict import Verdict


def check_output(scenario: Scenario) -> Verdict:
    model = scenario.build_program("stepping_model.cpp")
    expected_lines, _ = scenario.run_reference([model, 900, 3])
    is_exact = True
    descriptions = []
    for option in ("-f", "-F"):
        directory = scenario.create_directory(f"work{option}")
        script = f": > log; {model} 900 3 >> log & tail -n +1 {option} --pid=$! log"
        process = scenario.start_run("--nodes 3 --workers 1", ["bash", "-c", script], directory)
        wait_until(lambda: read_status(directory / "run")["last_acknowledged_position"] > 2000, "a checkpoint")
        time.sleep(0.3)
        if not scenario.is_control:
            send_signal([find_agent(process, 1)], signal.SIGKILL)
        lines = process.wait_for_exit(60).output.splitlines()
        require(scenario.is_control or "epoch 2 starts" in process.error, "the kill caused no recovery")
        is_exact &= process.status == 0 and lines == expected_lines
        descriptions.append(
            f"tail {option}: status {process.status}, {len(lines) - len(set(lines))} lines repeated, "
            f"{len(set(expected_lines) - set(lines))} lost"
        )
    return is_exact, f"status 0 and {len(expected_lines)} lines", "; ".join(descriptions)


run_scenario(check_output)
