"""Bug: Outputs that the program has renamed keep their disk space after the user removes them, and a recovery
recreates them.

Trigger: one machine. Tasks write `day_N.bin.part`, and `main` renames each. The user removes the 15 files; two
checkpoints later, a program is killed. In the control, tasks write the final names.
"""


from harness.processes import wait_until
from harness.runs import LocalRun, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    run = LocalRun(scenario)
    command = [scenario.build_program("program.cpp"), "direct" if scenario.is_control else "rename"]
    run.start_launcher(["--nodes", "3", "--checkpoint-interval", "1"], command)
    wait_until(lambda: run.get_checkpoint_position() > 70, "a checkpoint after the last output")
    paths = list(run.working_directory.glob("day_*.bin"))
    for path in paths:  # The user has archived these files.
        path.unlink()
    position = run.get_checkpoint_position()
    wait_until(lambda: run.get_checkpoint_position() > position + 100, "two later checkpoints")
    kept_megabytes = sum(path.stat().st_size for path in run.run_directory.glob("file-versions/*/content/*")) >> 20
    run.kill_program(2)
    status = run.wait_for_exit()
    file_count = len(run.read_files())
    got = format_outcome(
        run, status, f"{kept_megabytes} MiB in file-versions, {file_count} of {len(paths)} files recreated"
    )
    return (
        status == 0 and (kept_megabytes, file_count) == (0, 0),
        "that removed files free their space and stay removed",
        got,
    )


run_scenario(check_scenario)
