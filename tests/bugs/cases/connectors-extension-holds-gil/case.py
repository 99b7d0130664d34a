"""Bug: A Python program with Python tasks hangs for ever when its compiled extension makes a blocking call.

Trigger: the Python main program launches Python tasks, and then calls an extension module that calls
`reprise_compute_checksum`. The extension keeps the GIL, which is the default of f2py, Cython, pybind11 and the C
API of Python; the manual does not ask for its release. `--workers 2`; the default is one for each core. The control
releases the GIL.
"""

import sysconfig
from pathlib import Path

from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    library = Path(
        scenario.build_program("solver.c", "-O2", "-g", "-shared", "-fPIC", f"-I{sysconfig.get_path('include')}")
    )
    library.rename(library.with_suffix(".so"))
    command = [PYTHON, scenario.copy_source("model.py"), "control" if scenario.is_control else "trigger"]
    expected = scenario.run_sequential(command, scenario.create_directory("reference"))
    actual = scenario.complete_run("--nodes 1 --workers 2", command, scenario.create_directory("work"), 25)
    return actual.status == 0 and actual.output == expected.output, expected.describe_result(), actual.describe_result()


run_scenario(check_scenario)
