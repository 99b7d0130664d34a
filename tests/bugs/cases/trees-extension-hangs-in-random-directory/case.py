"""Bug: The extension of a finished run hangs if its directory has a random name and the added steps have no output.

Trigger: Two nodes run the model in a directory of `mktemp -d`, rename that and list the outputs. In the extension, node
1 reaches no new output, so it never adopts the directory of rank 0. The first run must stop already.

Control: The directory has a fixed name.
"""

from harness.comparison import run_program
from harness.processes import require
from harness.refusals import check_directory_refusal
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_extension(scenario: Scenario) -> Verdict:
    creation = "directory=job; mkdir job" if scenario.is_control else "directory=$(mktemp -d job-XXXXXX)"
    model = f"{PYTHON} {scenario.copy_source('model.py')} $0 6"
    script = f"{creation}; (cd $directory && {model}); mv $directory results; ls results/out"
    first = run_program(scenario, ["bash", "-c", script, 6], "--nodes 2", timeout_seconds=15)
    if not scenario.is_control:
        return check_directory_refusal(first)
    require(first.status == 0, f"the first run ended with status {first.status}")
    extension = run_program(scenario, ["bash", "-c", script, 8], "--nodes 2 --resume", None, None, 20, first)
    return extension.status == 0, "status 0 within 20 s", f"status {extension.status}"


run_scenario(check_extension)
