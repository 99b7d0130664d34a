"""Bug: A resume accepts a symbolic link that now leads to another child executable, and mixes their results.

Trigger: ./factor is pointed at another program before the run is extended. The control keeps the link.
"""

from harness.processes import require, run_checked
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

PROGRAM = """import subprocess, sys, reprise
runtime = reprise.Runtime()
for step in range(int(sys.argv[1])):
    print(subprocess.call("./factor"), flush=True)
    runtime.wait(runtime.request_checkpoint())
"""


def check_resume(scenario: Scenario) -> Verdict:
    directory = scenario.enter_directory("work")
    for factor in (2, 3):
        run_checked("gcc", "-xc", "-", "-o", f"factor-{factor}", input_text=f"int main(void) {{ return {factor}; }}")
    run_checked("ln", "-s", "factor-2", "factor")
    first_run = scenario.complete_run("--nodes 2 --workers 1", [PYTHON, "-c", PROGRAM, 1], directory)
    require(first_run.result == (0, "2\n"), f"the first run failed: {first_run.describe_result()}")
    run_checked("ln", "-sf", "factor-2" if scenario.is_control else "factor-3", "factor")
    resumed = scenario.complete_run("--nodes 2 --workers 1 --resume", [PYTHON, "-c", PROGRAM, 2], directory)
    is_refused = resumed.status == 1 and "factor" in resumed.error
    is_right = resumed.result == (0, "2\n") if scenario.is_control else is_refused
    return is_right, "a refusal unless the link is unchanged", resumed.describe_result()


run_scenario(check_resume)
