"""Bug: A resume accepts a rebuilt executable of a child process, and mixes the results of both versions.

Trigger: The kernel starts that executable as the interpreter in the `#!` line of a script.

Control: The command names the interpreter itself.
"""

from harness.processes import require, run_checked
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_resume(scenario: Scenario) -> Verdict:
    directory = scenario.create_directory("work")

    def build_interpreter(factor: int) -> None:
        source = f'#include <stdio.h>\nint main(void) {{ puts("{factor}"); }}'
        run_checked("gcc", "-xc", "-", "-o", directory / "interpreter", input_text=source)

    (directory / "script").write_text(f"#!{directory}/interpreter\n")
    (directory / "script").chmod(0o755)
    command = [scenario.build_program("model.cpp"), "./interpreter script" if scenario.is_control else "./script"]
    build_interpreter(1)
    first_run = scenario.complete_run("--nodes 2 --workers 1", [*command, 5], directory)
    require(first_run.result == (0, "5\n"), f"the first run failed: {first_run.describe_result()}")
    build_interpreter(2)
    resumed_run = scenario.complete_run("--nodes 2 --workers 1 --resume", [*command, 10], directory)
    is_refused = resumed_run.status == 1 and "interpreter" in resumed_run.error
    return is_refused or resumed_run.result == (0, "20\n"), "a refusal, or 20", resumed_run.describe_result()


run_scenario(check_resume)
