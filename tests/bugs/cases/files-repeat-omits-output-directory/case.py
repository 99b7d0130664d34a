"""Bug: In a recovery, a listing omits the directories that the runtime has created for outputs.

Trigger: one machine. Tasks write `output/member_N/mean.txt`, whose missing directories the runtime creates; `main`
appends to a log, and later lists `output` into `index.txt`. One program is killed. The control has no fault.
"""


from harness.processes import wait_until
from harness.runs import LocalRun, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    command = [scenario.build_program("program.cpp")]
    expected_lines, expected_files = scenario.run_reference(command, is_sequential=True)
    run = LocalRun(scenario)
    run.start_launcher(["--nodes", "3", "--checkpoint-interval", "1"], command)
    run.wait_for_line("the index is written")
    position = run.get_checkpoint_position()
    wait_until(lambda: run.get_checkpoint_position() > max(position, 70), "a checkpoint after the index")
    if not scenario.is_control:
        run.kill_program(2)
    status = run.wait_for_exit()
    content = run.read_files().get("index.txt")
    expected = expected_files["index.txt"]
    return (
        status == 0 and content == expected,
        f"status 0, index.txt with {expected}",
        format_outcome(run, status, content),
    )


run_scenario(check_scenario)
