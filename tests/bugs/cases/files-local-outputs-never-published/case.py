"""Bug: With `local` and under 256 MiB of free space, a successful run publishes no output and says nothing.

Trigger: `--output-location local`, and 200 MB free in the working directory. A task writes 3 bytes to `result.txt`,
which the previous job has left. The control has 400 MB.
"""


from harness.processes import run_checked
from harness.runs import LocalRun, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.trees import write_tree
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    run = LocalRun(scenario)
    run_checked(
        "mount", "-t", "tmpfs", "-o", f"size={400 if scenario.is_control else 200}m", "tmpfs", run.working_directory
    )
    write_tree(run.working_directory, {"result.txt": "the previous job's result\n"})
    status = run.run_to_end(["--nodes", "3", "--output-location", "local"], [scenario.build_program("program.cpp")])
    content = run.read_files().get("result.txt")
    got = format_outcome(run, status, f"{content}, standard error {run.launcher.error!r}")
    return status == 0 and content == b"42\n", "status 0, result.txt with b'42\\n'", got


run_scenario(check_scenario)
