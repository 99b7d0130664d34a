"""Bug: `--resume` accepts changed code of a Python task that no file holds, and mixes the results of two programs.

Trigger: the change is in a decorated function that the task names, or in such a function's default, or the task is
compiled under a file name that does not start with `<`. In the control, it is in an undecorated function.
"""

from harness.processes import require
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict

TASK = "def add_increment(values: reprise.ReadWrite):\n    values += get_increment()\n"
PLAIN = "def get_increment():\n    return {increment}\n" + TASK
TRIGGERS = {
    "cached function": "@functools.cache\n" + PLAIN,
    "default": "def get_increment(increment={increment}):\n    return increment\n" + TASK,
    "compile": f"exec(compile({PLAIN!r}, 'kernel', 'exec'))\n",
}
PROGRAM = """
runtime = reprise.Runtime()
tiles = runtime.create_partition(1, 1)
total = runtime.create_field("total", tiles)
for step in range(int(sys.argv[1])):
    runtime.launch(add_increment, total[tiles.whole])
runtime.request_checkpoint()
print(runtime.read(total[tiles.whole])[0], file=sys.stderr)
"""


def check_changed_code(scenario: Scenario) -> Verdict:
    wrong_results = {}
    for name, definitions in ({"plain": PLAIN} if scenario.is_control else TRIGGERS).items():
        directory = scenario.create_directory(scenario.create_unique_path("work"))
        source = "import functools, sys, reprise\n" + definitions + PROGRAM
        options = "--nodes 1 --workers 1"
        first = scenario.complete_run(options, [PYTHON, "-c", source.format(increment=1.0), 10], directory)
        require(first.status == 0, first.describe_result())
        command = [PYTHON, "-c", source.format(increment=2.0), 20]
        second = scenario.complete_run(f"{options} --resume", command, directory)
        if second.status != 1 and "40.0" not in second.error.splitlines():
            wrong_results[name] = second.status, "30.0" in second.error.splitlines()
    return not wrong_results, "a refusal or 40.0", f"(status, is 30.0) of {wrong_results}"


run_scenario(check_changed_code)
