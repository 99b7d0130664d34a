"""Bug: A follower logs a later content of the file of a task in every row, and a recovery installs that log, with
status 0.

Trigger: a task rewrites a file that `main` reads in each step, the node has a follower, and rank 0 is killed. The
control omits the failure.
"""

from harness.runs import LocalRun, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

EXPECTED_LOG = "".join(f"residual of step {step}\n" for step in range(20)).encode()


def check_log(scenario: Scenario) -> Verdict:
    scenario.copy_source("small_model.py")
    run = LocalRun(scenario)
    options = ["--nodes", 1, "--checkpoint-interval", 0, "--standby", "follower"]
    run.start_launcher(options, [PYTHON, scenario.copy_source("model.py"), "reread"])
    run.wait_for_line("step 10")
    if not scenario.is_control:
        run.kill_program(0)
    status = run.wait_for_exit(60)
    files = run.read_files()
    log = files.get("log.txt", b"".join(files.get(f"archive-{step}.txt", b"") for step in range(20)))
    is_refused = not scenario.is_control and status == 1 and "solver" in run.launcher.error
    is_exact = (status, log) == (0, EXPECTED_LOG)
    return is_exact or is_refused, "the exact log, or a refusal", format_outcome(run, status, log[:60])


run_scenario(check_log)
