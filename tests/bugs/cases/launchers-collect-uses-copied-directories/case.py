"""Bug: After the documented copy for `reprise export`, `reprise collect` gathers an old checkpoint's files, with
status 0.

Trigger: `reprise run --hostfile --output-location local` on hosts with their own disks. As docs/resuming.md says
for an export, the operator copies the `node-N` directories into one run directory: the launcher's. `reprise
export`; `--resume` to the end; `reprise collect`. No fault.
"""

import shutil

from harness.processes import require
from harness.scenario import Scenario, run_scenario
from harness.site import Site
from harness.trees import read_tree
from harness.verdict import Verdict


def run_steps(scenario: Scenario) -> Verdict:
    scenario.enter_directory("case")
    model = scenario.build_program("configurable_model.cpp")
    arguments = ["file=20", "store=100", "request=1"]
    scenario.run_sequential([model, "steps=410", *arguments])
    expected = read_tree(scenario.directory / "reference/out")
    site = Site(scenario, 4)

    def finish_run(step_count: int, *options: str) -> None:
        run = site.start_launcher(
            "login",
            site.names,
            "--output-location",
            "local",
            "--workers",
            1,
            *options,
            "--",
            model,
            f"steps={step_count}",
            *arguments,
        ).wait_for_exit()
        require(run.status == 0, f"the run failed: {run.describe_result()}")

    finish_run(210)
    # docs/resuming.md: "Without a shared file system, first copy the `node-N` directories into one run directory."
    export_directory = "copy" if scenario.is_control else "run"
    for index, name in enumerate(site.names):
        shutil.copytree(site.disks[name] / f"run/node-{index}", f"{export_directory}/node-{index}", symlinks=True)
    export = scenario.run_reprise("export", "--run-directory", export_directory, "export.zarr")
    require(export.status == 0, f"reprise export failed: {export.describe_result()}")
    finish_run(410, "--resume")
    collect = scenario.run_reprise("collect", "--run-directory", "run", "--ssh-config", site.ssh.config_path)
    print(
        collect.output, collect.error, "last_acknowledged_position:", site.read_status()["last_acknowledged_position"]
    )
    files = read_tree("out")
    missing_names = [name for name in expected if name not in files]
    stale_names = [name for name in expected if name in files and files[name] != expected[name]]
    return (
        files == expected,
        f"the {len(expected)} files of a sequential run",
        f"status {collect.status}, {len(missing_names)} missing files, and old content in {stale_names}",
    )


run_scenario(run_steps)
