"""Bug: A recovery silently runs the edited version of a Python module that was loaded by its path.

Trigger: after `Runtime()`, the program loads `physics.py` with `importlib.util.spec_from_file_location`, and
`__pycache__` has its bytecode. The user edits the file during the run, and a program is killed.
"""

import os

from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_edit(scenario: Scenario) -> Verdict:
    del os.environ["PYTHONDONTWRITEBYTECODE"]
    command = [PYTHON, scenario.copy_source("model.py"), "import" if scenario.is_control else "path"]
    directory = scenario.create_directory("work")
    module = directory / "physics.py"
    module.write_text("def get_rate():\n    return 1\n")
    scenario.start_process([PYTHON, "-c", "import physics"], directory).wait_for_exit(
        20
    )  # An earlier job has left __pycache__.
    process = scenario.start_run("--nodes 2 --workers 1", command, directory)
    scenario.wait_for_checkpoint(directory / "run")
    module.write_text("def get_rate():\n    return 1000\n")  # The user prepares the next experiment.
    scenario.signal_program(directory / "run", 1)
    actual = process.wait_for_exit(60)
    is_refused = actual.status == 1 and "physics.py" in actual.error
    return (
        is_refused or actual.result == (0, "level 100.0\n"),
        "'level 100.0', or a refusal that names physics.py",
        actual.describe_result(),
    )


run_scenario(check_edit)
