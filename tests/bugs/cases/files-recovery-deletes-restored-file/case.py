"""Bug: A recovery deletes a file of the user without a backup, if the program had once removed an output with that
name.

Trigger: one machine. `main` keeps only the newest `restart_N.txt`. After it has removed `restart_10.txt`, the user
puts an archived file there; a second run in the directory does the same. One program is killed. The control has no
fault.
"""


from harness.processes import wait_until
from harness.runs import LocalRun, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.trees import read_tree, write_tree
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    run = LocalRun(scenario)
    run.start_launcher(["--nodes", "3", "--checkpoint-interval", "1"], [scenario.build_program("program.cpp")])
    wait_until(lambda: run.get_checkpoint_position() > 100, "a checkpoint after the removal of restart_10.txt")
    content = b"the only copy of an archived restart file\n"
    write_tree(run.working_directory, {"restart_10.txt": content})
    if not scenario.is_control:
        run.kill_program(2)
    status = run.wait_for_exit()
    paths = [name for name, actual in read_tree(run.directory).items() if actual == content]
    got = format_outcome(run, status, f"the content is in {paths or 'no file'}")
    return status == 0 and bool(paths), "status 0, the user's file or a backup of it", got


run_scenario(check_scenario)
