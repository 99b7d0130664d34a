"""Bug: A recovery hides the files of a directory that the program has since made read-only (silent wrong result).

Trigger: `main` writes `spin-up/level.txt`, later calls `chmod("spin-up", 0555)`; one program is killed after a
checkpoint.
"""


from harness.scenario import FIRST_USER_ID, Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict


def check_product(scenario: Scenario) -> Verdict:
    scenario.share_installation()
    model = scenario.build_program("model.cpp")
    work = scenario.create_directory("work", FIRST_USER_ID)
    directory_mode = "755" if scenario.is_control else "555"
    process = scenario.start_process(
        [scenario.reprise, "run", "--nodes", "3", "--run-directory", "run", "--quiet", "--", model, directory_mode],
        work,
        "run",
        user_id=FIRST_USER_ID,
    )
    scenario.wait_for_checkpoint(work / "run", min_position=30)
    scenario.signal_program(work / "run", 0)
    exit_status = process.wait_for_exit(40).status
    print(read_text("run.stderr"), end="")
    output = read_text("run.stdout").strip()
    return (
        exit_status == 0 and output == "rise since spin-up 4130",
        "status 0, rise since spin-up 4130",
        f"status {exit_status}, {output}",
    )


run_scenario(check_product)
