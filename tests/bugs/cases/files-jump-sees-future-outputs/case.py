"""Bug: With loop state, a recovery sees outputs from after its checkpoint at the paths that the set-up had cleared.

Trigger: one machine. The set-up removes the dumps of the previous job; in a loop with `register_loop_state`, each
dump gets the first free number. One program is killed. The control starts without old dumps.
"""


from harness.processes import wait_until
from harness.runs import LocalRun, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.trees import describe_difference, read_text
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    program = scenario.build_program("program.cpp")
    # The control starts without the previous job's dumps.
    old_files = {} if scenario.is_control else {f"output/dump_{index}.txt": "previous job\n" for index in range(20)}
    expected_lines, expected_files = scenario.run_reference([program, "0"], old_files, is_sequential=True)
    run = LocalRun(scenario, old_files)
    run.start_launcher(["--nodes", "3", "--checkpoint-interval", "0"], [program, "20000"])
    wait_until(lambda: run.get_checkpoint_position() > 0, "the requested checkpoint")
    wait_until(lambda: read_text(run.working_directory / "output/dump_5.txt") == "180\n", "the sixth dump")
    run.kill_program(2)
    status = run.wait_for_exit()
    lines, files = run.read_lines(), run.read_files()
    got = format_outcome(run, status, f"{lines}, {describe_difference(expected_files, files)}")
    is_right = status == 0 and lines == expected_lines and files == expected_files
    return is_right, f"status 0, {expected_lines}, the files of --sequential", got


run_scenario(check_scenario)
