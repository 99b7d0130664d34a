"""Bug: Known bug 3.2: each output version that rank 0 looks up stays in every checkpoint.

Trigger: loop state; each step rewrites `status.txt` and calls `file_size` on it. The final checkpoints of 100 and
3,100 steps are compared. The control makes no look-up.
"""


from harness.processes import ScenarioError
from harness.runs import LocalRun
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict

MAX_GROWTH_BYTES = 20_000  # In three copies, while 3,000 versions of one file are superseded.


def measure_checkpoints(run):
    return sum(path.stat().st_size for path in run.run_directory.glob("node-*/checkpoints/**/*") if path.is_file())


def check_scenario(scenario: Scenario) -> Verdict:
    program = scenario.build_program("program.cpp")
    sizes = []
    for step_count in (100, 3100):
        run = LocalRun(scenario)
        command = [program, str(step_count), "none" if scenario.is_control else "stat"]
        if (status := run.run_to_end(["--nodes", "3", "--checkpoint-interval", "0"], command, 200)) != 0:
            raise ScenarioError(f"the run exited with status {status}: {run.read_error()}")
        sizes.append(measure_checkpoints(run))
    expected = f"a checkpoint that grows by at most {MAX_GROWTH_BYTES} bytes from 100 to 3100 steps"
    return sizes[1] - sizes[0] <= MAX_GROWTH_BYTES, expected, f"{sizes[0]} and {sizes[1]} bytes"


run_scenario(check_scenario)
