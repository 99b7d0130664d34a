"""Bug: At the end of a Python program, pending tasks run after the interpreter's shutdown has begun: wrong output
files, or a failed run.

Trigger: the script ends without `finish()` or `with`, as the manual's example does, while a task is pending. The
control calls `finish()`. - plot.py imports `matplotlib.pyplot` after `reprise`. The exit handler of matplotlib
closes the figure that a running task draws. - The task of summary.py uses a `ThreadPoolExecutor`, as dask's
threaded scheduler does. The order of the imports does not matter. - Also seen, in a program started without the
launcher: a `tempfile.TemporaryDirectory` is removed before the task that reads it runs.
"""


from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    differences = []
    for source_name, output_name in (("plot.py", "levels.png"), ("summary.py", "sum.txt")):
        command = [PYTHON, scenario.copy_source(source_name), "control" if scenario.is_control else "trigger"]
        reference_directory = scenario.create_directory(f"reference-{source_name}")
        directory = scenario.create_directory(f"work-{source_name}")
        scenario.run_sequential(command, reference_directory)
        result = scenario.complete_run("--nodes 1 --workers 2", command, directory)
        if result.status != 0:
            differences.append(f"{source_name}: status {result.status}, {result.error.splitlines()[:1]}")
        elif (directory / output_name).read_bytes() != (reference_directory / output_name).read_bytes():
            differences.append(f"{source_name}: status 0 and another {output_name}")
    expected = "status 0 and the files of --sequential"
    return not differences, expected, "; ".join(differences) or expected


run_scenario(check_scenario)
