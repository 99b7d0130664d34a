"""Bug: After a jump, reading an output stops the run if the program has once listed its directory.

Trigger: one machine, loop state. Tasks rewrite `output/peak.txt`; `main` lists `output` once, and reads the file
after the loop. One program is killed. The control does not list.
"""


from harness.processes import wait_until
from harness.runs import LocalRun, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    run = LocalRun(scenario)
    command = [scenario.build_program("program.cpp"), "none" if scenario.is_control else "list"]
    run.start_launcher(["--nodes", "3", "--checkpoint-interval", "1"], command)
    wait_until(lambda: run.get_checkpoint_position() > 150, "a checkpoint after the last output")
    run.kill_program(2)
    status = run.wait_for_exit()
    lines = run.read_lines()
    return status == 0 and lines == ["peak 120"], "status 0, ['peak 120']", format_outcome(run, status, lines)


run_scenario(check_scenario)
