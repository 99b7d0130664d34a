"""Bug: With loop state, a recovery overwrites the newest output with the file that the set-up had renamed to its path.

Trigger: one machine. The set-up renames `first_guess.txt` to `best.txt` and reads it. In a loop with
`register_loop_state`, tasks replace `best.txt`. One program is killed. The control has no loop state.
"""


from harness.processes import wait_until
from harness.runs import LocalRun, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    run = LocalRun(scenario, {"first_guess.txt": "1000\n"})
    command = [scenario.build_program("program.cpp"), "plain" if scenario.is_control else "loop-state"]
    run.start_launcher(["--nodes", "3", "--checkpoint-interval", "1"], command)
    wait_until(lambda: run.get_checkpoint_position() > 45, "a checkpoint after the last output")
    run.kill_program(2)
    status = run.wait_for_exit()
    content = run.read_files().get("best.txt")
    return (
        status == 0 and content == b"970\n",
        "status 0, best.txt with b'970\\n'",
        format_outcome(run, status, content),
    )


run_scenario(check_scenario)
