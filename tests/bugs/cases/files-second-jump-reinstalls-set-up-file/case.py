"""Bug: With loop state, a second recovery overwrites an output with the placeholder of the set-up.

Trigger: one machine. The set-up writes `reference.txt`; on day 10 of a loop with `register_loop_state`, a task
replaces it. A program is killed twice, with a checkpoint in between. The control has one kill.
"""


from harness.processes import wait_until
from harness.runs import LocalRun, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    run = LocalRun(scenario)
    run.start_launcher(["--nodes", "3", "--checkpoint-interval", "1"], [scenario.build_program("program.cpp")])
    wait_until(lambda: run.get_checkpoint_position() > 45, "a checkpoint after the spin-up")
    run.kill_program(2)
    position = run.get_checkpoint_position()
    wait_until(lambda: run.get_checkpoint_position() > position + 30, "a checkpoint of the second epoch")
    if not scenario.is_control:
        run.kill_program(2)
    status = run.wait_for_exit()
    content = run.read_files().get("reference.txt")
    return (
        status == 0 and content == b"30\n",
        "status 0, reference.txt with b'30\\n'",
        format_outcome(run, status, content),
    )


run_scenario(check_scenario)
