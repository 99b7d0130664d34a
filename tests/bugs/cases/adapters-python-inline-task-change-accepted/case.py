"""Bug: `--resume` accepts a changed Python task whose source is no file, and mixes the results of two programs.

Trigger: the program is passed with `python3 -c`. In the control it is a file, and the resume is refused.
"""

from harness.processes import Process, require
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

SOURCE = """
import sys, reprise
def add_increment(values: reprise.ReadWrite):
    values += {increment}
runtime = reprise.Runtime()
tiles = runtime.create_partition(1, 1)
total = runtime.create_field("total", tiles)
for step in range(int(sys.argv[1])):
    runtime.launch(add_increment, total[tiles.whole])
runtime.request_checkpoint()
print(runtime.read(total[tiles.whole])[0], file=sys.stderr)
"""


def check_changed_task(scenario: Scenario) -> Verdict:
    directory = scenario.create_directory("work")

    def run_program(options: str, increment: float, step_count: int) -> Process:
        source = SOURCE.format(increment=increment)
        (directory / "model.py").write_text(source)
        command = [PYTHON, *(["model.py"] if scenario.is_control else ["-c", source]), step_count]
        return scenario.complete_run(f"--nodes 1 --workers 1 {options}", command, directory)

    first = run_program("", 1.0, 10)
    require(first.status == 0, first.describe_result())
    second = run_program("--resume", 2.0, 20)
    is_correct = second.status == 1 or "40.0" in second.error.splitlines()
    return is_correct, "a refusal or 40.0", f"status {second.status}, {second.error.splitlines()[-1:]}"


run_scenario(check_changed_task)
