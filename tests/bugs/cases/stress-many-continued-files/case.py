"""Bug: Continuing N files that the program has read takes quadratic time.

Trigger: `main` reads each station's file, opens it for appending, and keeps it open.
"""


from harness.processes import ScenarioError
from harness.runs import select_error
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_product(scenario: Scenario) -> Verdict:
    model = scenario.build_program("model.cpp")
    seconds_by_count = {}
    for file_count in (200, 2000):
        work = scenario.create_directory(f"work-{file_count}")
        for station in range(file_count):
            (work / f"station-{station}").write_text("1\n")
        command = [
            scenario.reprise,
            "run",
            "--quiet",
            "--",
            model,
            file_count,
            "close" if scenario.is_control else "keep",
        ]
        process = scenario.start_process(command, work).wait_for_exit(file_count / 24)
        if process.status not in (0, None):
            raise ScenarioError(select_error(process.error))
        seconds_by_count[file_count] = file_count / 24 if process.status is None else float(process.output)
    factor = seconds_by_count[2000] / seconds_by_count[200]
    return (
        factor < 20,
        "that 10 times the files take under 20 times as long to open",
        f"{factor:.0f} times ({seconds_by_count[200]:.2f} and {seconds_by_count[2000]:.2f} s)",
    )


run_scenario(check_product)
