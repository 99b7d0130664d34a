"""Bug: Continuing N files that the program has read takes quadratic time.

Trigger: `main` reads each station's file, opens it for appending, and keeps it open.
"""

from harness.costs import count_system_calls
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def count_listing_calls(scenario: Scenario, model: str, file_count: int) -> int:
    directory = scenario.enter_directory(f"work-{file_count}")
    for station in range(file_count):
        (directory / f"station-{station}").write_text("1\n")
    command = [model, file_count, "close" if scenario.is_control else "keep"]
    return count_system_calls(scenario, "readlink,getdents64", "", command)[0]


def check_growth(scenario: Scenario) -> Verdict:
    model = scenario.build_program("model.cpp")
    base_count, small_count, large_count = (count_listing_calls(scenario, model, count) for count in (0, 200, 2000))
    return (
        large_count - base_count < 20 * (small_count - base_count),
        "that 10 times the files take under 20 times the calls that list descriptors",
        f"{base_count}, {small_count} and {large_count} calls for 0, 200 and 2,000 files",
    )


run_scenario(check_growth)
