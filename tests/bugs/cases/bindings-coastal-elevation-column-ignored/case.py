"""Bug: `coastal` runs without the tide of a column such as `tide_wl`, which it used to refuse.

Trigger: an unknown title of the elevation that contains "dew", "baro" or "station", beside wind columns.
The control has the title `tide_level_x`, which contains none.
"""

from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_titles(scenario: Scenario) -> Verdict:
    ignored_titles = []
    for title in ["tide_level_x"] if scenario.is_control else ["tide_wl", "barotropic_tide", "station_elevation"]:
        results = []
        for name in ("elevation", title):
            directory = scenario.create_directory(scenario.create_unique_path("work"))
            (directory / "forcing.csv").write_text(f"time,{name},wind_x,wind_y\n0,0.5,1,1\n3600,1,1,1\n")
            command = [scenario.prefix / "bin/coastal", "--forcing", "forcing.csv", "--steps", 3]
            results.append(scenario.complete_run("--nodes 1 --workers 1", command, directory))
        checksums = [result.output.partition('"checksum":')[2].split(",")[0] for result in results]
        if results[1].status == 0 and checksums[0] != checksums[1]:
            ignored_titles.append(title)
    return not ignored_titles, "a refusal, or the checksum of `elevation`", f"ignored columns: {ignored_titles}"


run_scenario(check_titles)
