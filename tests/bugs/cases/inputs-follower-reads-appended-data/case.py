"""Bug: A follower reads data that was appended after the first run had read the input, and a recovery uses it. The
status is 0.

Trigger: An open input grows while the follower waits at an earlier checkpoint, and rank 0 is killed after the next. The
control omits the failure.
"""

from harness.runs import LocalRun, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

EXPECTED_RESULT = str(b'r1\n')


def check_result(scenario: Scenario) -> Verdict:
    scenario.copy_source("small_model.py")
    run = LocalRun(scenario, {"rows.txt": "r1\n"})
    options = ["--nodes", 1, "--standby", "follower", "--checkpoint-interval", 0]
    run.start_launcher(options, [PYTHON, scenario.copy_source("model.py")])
    run.wait_for_line("step 20")
    with open(run.working_directory / "rows.txt", "a") as rows:
        rows.write("r2\n")
    run.wait_for_line("step 31")
    if not scenario.is_control:
        run.kill_program(0)
    status = run.wait_for_exit(90)
    result = run.read_files().get("result.txt", b"").decode()
    is_refused = not scenario.is_control and status == 1 and "rows.txt" in run.launcher.error
    is_exact = (status, result) == (0, EXPECTED_RESULT)
    return is_exact or is_refused, f"{EXPECTED_RESULT}, or a refusal", format_outcome(run, status, result)


run_scenario(check_result)
