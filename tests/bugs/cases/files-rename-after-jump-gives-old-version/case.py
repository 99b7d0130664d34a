"""Bug: After a jump, a renamed output has the content of the previous job.

Trigger: one machine, loop state. `main` reads `restart.txt`, and tasks replace it in the loop. At its end, `main`
renames the file, copies it into an archive and removes it, as `mv` and `gzip` would. One program is killed. The
control has no fault.
"""


from harness.processes import wait_until
from harness.runs import LocalRun, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    run = LocalRun(scenario, {"restart.txt": "1000\n"})
    run.start_launcher(["--nodes", "3", "--checkpoint-interval", "1"], [scenario.build_program("program.cpp")])
    wait_until(lambda: run.get_checkpoint_position() > 90, "a checkpoint after the last restart file")
    if not scenario.is_control:
        run.kill_program(2)
    status = run.wait_for_exit()
    files = run.read_files()
    expected_files = {"archive.txt": b"1060\n"}
    return status == 0 and files == expected_files, f"status 0, {expected_files}", format_outcome(run, status, files)


run_scenario(check_scenario)
