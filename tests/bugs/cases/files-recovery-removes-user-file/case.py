"""Bug: If a directory has a `.py` file, a recovery repeats the clearing of it on files that the user has added since.

Trigger: the set-up removes `*.csv` from the working directory, which also has `plot.py`. During the run the user
saves `my_analysis.csv`, and a program is killed. The control's script is named `plot.sh`.
"""


from harness.processes import wait_until
from harness.runs import LocalRun, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.trees import write_tree
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    # The control differs only in the name of the script.
    run = LocalRun(scenario, {"plot.sh" if scenario.is_control else "plot.py": "\n", "old.csv": "previous job\n"})
    run.start_launcher(["--nodes", "3", "--checkpoint-interval", "1"], [scenario.build_program("program.cpp")])
    wait_until(lambda: run.get_checkpoint_position() > 0, "the first checkpoint")
    write_tree(run.working_directory, {"my_analysis.csv": "written by the user during the run\n"})
    run.kill_program(2)
    status = run.wait_for_exit()
    is_present = (run.working_directory / "my_analysis.csv").exists()
    backups = list(run.run_directory.glob("node-*/replaced-files/*/my_analysis.csv"))
    got = f"my_analysis.csv {'exists' if is_present else 'is deleted'}, {len(backups)} copies in replaced-files"
    return status == 0 and is_present, "status 0, my_analysis.csv exists", format_outcome(run, status, got)


run_scenario(check_scenario)
