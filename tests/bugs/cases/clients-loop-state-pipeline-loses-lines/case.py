"""Bug: With loop state, `./model | grep ...` and `./model | awk '{ print > "series.txt" }'` lose the skipped lines in
a recovery.

Trigger: a wrapper script pipes the model's standard output into a filter that buffers, or that opens its file at
the first line.
"""


from harness.processes import ScenarioError
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_filter(scenario: Scenario) -> Verdict:
    model = f"{PYTHON} {scenario.copy_source('steps.py')} {'no-loop-state' if scenario.is_control else 'loop-state'}"
    filters = {"stdout": "grep step", "series.txt": "awk '/step/ { print $2, $3 > \"series.txt\" }'"}
    counts = []
    for name, command in filters.items():
        directory = scenario.create_directory(f"work-{name}")
        process = scenario.start_run(
            "--nodes 2 --spares 1 --workers 1 --checkpoint-interval 0",
            ["bash", "-o", "pipefail", "-c", f"{model} | {command}"],
            directory,
        )
        scenario.wait_for_checkpoint(directory / "run")
        scenario.signal_program(directory / "run", 1)
        result = process.wait_for_exit(40)
        if result.status != 0 or scenario.query_status(directory / "run").get("epoch", 0) < 2:
            raise ScenarioError(f"the run did not recover: {result.describe_result()}")
        counts.append(len((result.output if name == "stdout" else (directory / name).read_text()).splitlines()))
    template = "{} lines of standard output and {} rows in series.txt"
    return counts == [200, 200], template.format(200, 200), template.format(*counts)


run_scenario(check_filter)
