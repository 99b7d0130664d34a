"""Bug: Behind `2>&1 | perl`, a resume loses or repeats lines if its fast-forward does not repeat all messages.

Trigger: Tasks print warnings to standard error before the stop, and the lines are shorter in the resume, which must
stop. `--resume-from` then continues, and says that lines may be missing.

Control: Standard error bypasses the filter.
"""

import signal

from harness.processes import require
from harness.runs import LocalRun
from harness.scenario import Scenario, run_scenario
from harness.script_faults import check_resumed_lines
from harness.verdict import Verdict

CAUSE = "had received other messages"


def check_output(scenario: Scenario) -> Verdict:
    redirection = "" if scenario.is_control else "2>&1"
    script = f"{scenario.build_program('model.cpp')} {redirection} | perl -pe 's/$/q( ) x 2000/e'"
    resumed_script = script.replace("2000", "1")
    if scenario.is_control:
        return check_resumed_lines(scenario, script, resumed_script)
    run = LocalRun(scenario)
    run.start_launcher(["--nodes", 2], ["bash", "-c", script])
    run.wait_for_line("step 20 ")
    run.launcher.send_signal(signal.SIGTERM)
    require(run.wait_for_exit() == 143, f"the stop failed: {run.read_error()}")
    stopped_lines = run.read_lines()
    status = run.run_to_end(["--nodes", 2, "--resume"], ["bash", "-c", resumed_script])
    if status != 1 or CAUSE not in run.launcher.error or run.read_lines() != stopped_lines:
        return False, f"status 1, no line and '{CAUSE}'", f"status {status}: {run.read_error()}"
    name = scenario.list_checkpoints(run.run_directory)[0]["name"]
    status = run.run_to_end(["--nodes", 2, "--resume-from", name], ["bash", "-c", resumed_script])
    steps = [int(line.split()[1]) for line in run.read_lines()[len(stopped_lines):] if line.startswith("step ")]
    is_continued = status == 0 and CAUSE in run.launcher.error and steps == list(range(steps[0], 200))
    return is_continued, "all later steps and a message after --resume-from", run.launcher.describe_result()


run_scenario(check_output)
