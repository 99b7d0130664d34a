"""Bug: A recovery restores a store while `main` removes it, and the run fails.

Trigger: one machine, default options. After a checkpoint, `main` replaces stores (`save_fields` to `new.zarr`,
`remove_all`, `rename`), and later saves to their paths directly. The program of rank 0 is killed before the next
checkpoint. The control kills nothing.
"""

from harness.runs import LocalRun, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.trees import describe_difference
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    program = scenario.build_program("file_operations.cpp")
    paths = [f"region-{index}.zarr" for index in range(8)]
    saves = [f"store {path}" for path in paths]
    operations = [*saves, "checkpoint first"]
    for path in reversed(paths):
        operations += ["store new.zarr", f"rm {path}", f"mv new.zarr {path}"]
    operations += [*saves, f"size {paths[-1]}/.zattrs", "pause 1"]
    _, expected_files = scenario.run_reference([program, 0, *operations], is_sequential=True)
    command = [program, 100000, *operations]
    run = LocalRun(scenario)
    run.start_launcher(["--nodes", 3, "--checkpoint-interval", 1000], command)
    run.wait_for_line("pause 1")
    if not scenario.is_control:
        run.kill_program(0)
    status = run.wait_for_exit()
    files = run.read_files()
    got = format_outcome(run, status, describe_difference(expected_files, files))
    return status == 0 and files == expected_files, "status 0 and the files of --sequential", got


run_scenario(check_scenario)
