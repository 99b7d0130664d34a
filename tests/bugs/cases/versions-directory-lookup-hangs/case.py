"""Bug: A look-up of the new directory of an output blocks only rank 0, so the run hangs if the other nodes then poll.

Trigger: `os.makedirs("results", exist_ok=True)` follows the launch of results/dump.txt on node 1. The program then
writes request.txt and waits for reply.txt from an external process. There is no fault.

Control: The program omits `os.makedirs`.
"""

from harness.processes import poll_until
from harness.runs import LocalRun, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

TIMEOUT_SECONDS = 100


def check_coupling(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("model.py"), "control" if scenario.is_control else "trigger"]
    run = LocalRun(scenario)
    run.start_launcher(["--nodes", 2, "--placement", "static"], command)
    if not poll_until((run.working_directory / "request.txt").exists, TIMEOUT_SECONDS):
        return False, "request.txt", f"no request after {TIMEOUT_SECONDS} s; {run.launcher.error}"
    (run.working_directory / "reply.new").write_text("7")
    (run.working_directory / "reply.new").rename(run.working_directory / "reply.txt")
    actual = format_outcome(run, run.wait_for_exit(TIMEOUT_SECONDS), run.read_lines())
    return actual == "status 0, ['reply 7']", "status 0, ['reply 7']", actual


run_scenario(check_coupling)
