"""Bug: SIGSTOP to the reader of a pipe other than the program's standard output hangs the run.

Trigger: Rank 0's `tee` in `exec 2> >(tee error.log); ./model` is suspended, and the pipe fills up.

Control: No process is suspended.
"""

import signal

from harness.scenario import Scenario, run_scenario
from harness.script_faults import check_script
from harness.verdict import Verdict


def check_completion(scenario: Scenario) -> Verdict:
    model = scenario.build_program("row_writer.cpp")
    script = f"exec 2> >(tee error.log > /dev/null); {model} 200 /dev/stderr 2000; echo done"
    return check_script(scenario, script, "tee", signal_number=signal.SIGSTOP)


run_scenario(check_completion)
