"""Bug: `reprise_call_python` in a static destructor or an `atexit` handler gets a new interpreter, without the state.

Trigger: a global object's destructor calls the library's summary. The control calls it at the end of `main`.
"""

import os

from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_summary(scenario: Scenario) -> Verdict:
    program = scenario.build_program("model.cpp", "-lreprise_python")
    scenario.copy_source("diagnostics.py")
    os.environ["PYTHONPATH"] += f":{scenario.directory}"
    # ThreadSanitizer registers a handler while it starts. GCC 12's needs fixed addresses.
    sanitized_program = scenario.build_program("model.cpp", "-lreprise_python", "-fsanitize=thread", output="sanitized")
    launcher = ["setarch", "-R"] if os.system("setarch -R true 2>/dev/null") == 0 else []
    result = scenario.start_process([*launcher, sanitized_program, "early"]).wait_for_exit()
    if result.result != (0, "total 55\n"):
        return False, "total 55 under ThreadSanitizer", result.describe_result()
    command = [program, "early" if scenario.is_control else "late"]
    result = scenario.complete_run("--nodes 2 --workers 1", command, scenario.create_directory("work"))
    return result.status == 0 and result.output == "total 55\n", "total 55", result.describe_result()


run_scenario(check_summary)
