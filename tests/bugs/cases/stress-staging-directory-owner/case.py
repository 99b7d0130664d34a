"""Bug: Another user can create the run's hidden staging directory, and then reads its private output.

Trigger: outputs go to a sticky directory (as /tmp or /scratch). The run removes `.reprise-*.tmp` between outputs
and reuses the name. The second user creates it meanwhile, with the entry of a later output.
"""

import shutil

from harness.scenario import FIRST_USER_ID, SECOND_USER_ID, Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict


def check_product(scenario: Scenario) -> Verdict:
    scenario.share_installation()
    model = scenario.build_program("model.cpp")
    script = shutil.copy(scenario.source_directory / "second_user.py", scenario.directory)
    work = scenario.create_directory("work", FIRST_USER_ID, 0o700)
    scratch = scenario.create_directory("scratch", mode=0o1777)
    reader = scenario.start_process(
        ["/usr/bin/python3", script, scratch, "observe" if scenario.is_control else "create"],
        scratch,
        "reader",
        user_id=SECOND_USER_ID,
    )
    exit_status = (
        scenario.start_process(
            [scenario.reprise, "run", "--nodes", "2", "--run-directory", "run", "--quiet", "--", model, scratch],
            work,
            "run",
            user_id=FIRST_USER_ID,
        )
        .wait_for_exit(40)
        .status
    )
    reader.stop()
    print(read_text("run.stderr"), end="")
    text = read_text("reader.stdout")
    return (
        not text,
        "that another user reads nothing of an output with mode 0600",
        f"status {exit_status}, and that user read {text!r}",
    )


run_scenario(check_product)
