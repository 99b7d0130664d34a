"""Bug: `h5py.File(earlier_output)` in `main` hangs for ever if a worker thread gets the task that writes it.

Trigger: a task writes a declared output with h5py, and `main` opens it with h5py. More than one worker, which is
the default.

Control: `os.stat(path)` first, which waits outside the library.
"""


from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_read_back(scenario: Scenario) -> Verdict:
    command = [PYTHON, scenario.copy_source("read_back.py"), "stat" if scenario.is_control else "open"]
    expected = scenario.run_sequential(command, scenario.create_directory("sequential"))
    actual = scenario.complete_run("--nodes 2 --workers 2", command, scenario.create_directory("parallel"), 30)
    return actual.result == expected.result, expected.describe_result(), actual.describe_result()


run_scenario(check_read_back)
