"""Bug: With more than 8 outputs open, a recovery reads zeros from the first ones (silent wrong result, good file
overwritten).

Trigger: `main` opens 16 task outputs with O_RDWR (as Fortran's default `OPEN` does), and then reads and sums them.
One program is killed after a later checkpoint.
"""


from harness.scenario import Scenario, run_scenario
from harness.trees import read_text
from harness.verdict import Verdict


def check_product(scenario: Scenario) -> Verdict:
    model = scenario.build_program("model.cpp")
    work = scenario.create_directory("work")
    tile_count = 8 if scenario.is_control else 16
    process = scenario.start_process(
        [scenario.reprise, "run", "--nodes", "3", "--run-directory", "run", "--quiet", "--", model, tile_count],
        work,
        "run",
    )
    scenario.wait_for_checkpoint(work / "run", min_position=50)
    scenario.signal_program(work / "run", 1)
    exit_status = process.wait_for_exit(40).status
    print(read_text("run.stderr"), end="")
    total = sum(range(100, 100 + tile_count))
    expected_text = f"status 0, total {total}, total.txt {total}"
    actual_text = (
        f"status {exit_status}, {read_text('run.stdout').strip()}, total.txt {(work / 'total.txt').read_text()}"
    )
    return actual_text == expected_text, expected_text, actual_text


run_scenario(check_product)
