"""Bug: In the second recovery, code that did not find member3/restart.txt finds the run's own later output.

Trigger: the program looks for that file, and then launches tasks that write member{}/restart.txt, with synchronous
outputs. Rank 0 is killed twice, each time after a new checkpoint. The restart with which a run switches to synchronous
outputs by itself counts as the first. The script is in the working directory. The control looks for point 0.
"""

from harness.runs import LocalRun, format_outcome
from harness.scenario import PYTHON, Scenario, run_scenario
from harness.verdict import Verdict


def check_start(scenario: Scenario) -> Verdict:
    command = [PYTHON, "members.py", f"member{0 if scenario.is_control else 3}/restart.txt"]
    files = {"members.py": scenario.find_source("members.py").read_text()}  # Python then lists the working directory.
    expected_lines, _ = scenario.run_reference(command, files, is_sequential=True)
    run = LocalRun(scenario, files)
    run.start_launcher("--nodes 2 --checkpoint-interval 0 --option are_outputs_synchronous=true".split(), command)
    for pause_index in range(2):
        run.wait_for_line(f"pause {pause_index}")
        run.kill_program(0)
    status = run.wait_for_exit()
    lines = run.read_lines()
    return (status, lines) == (0, expected_lines), expected_lines[-1], format_outcome(run, status, lines[-1])


run_scenario(check_start)
