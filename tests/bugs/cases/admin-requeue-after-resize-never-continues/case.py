"""Bug: A Slurm job that `reprise resize` has grown never continues after a requeue (N2, N3, P1).

Trigger: no fault. On separate disks, `sbatch --nodes=6 reprise.sbatch DIR --nodes 1`, which leaves room as
docs/cluster.md advises, `reprise resize --nodes 6` and `scontrol requeue`. The job gets the same six hosts again.
The control omits the resize.
Cause: the next start uses only the first `--nodes` hosts (assign_hosts()), although status.json lists the added ones,
which hold the only copies of some checkpoint files.
"""

from harness.processes import poll_until, require, wait_until
from harness.scenario import Scenario, run_scenario
from harness.site import Site, run_shell
from harness.trees import read_text
from harness.verdict import Verdict


def check_requeue(scenario: Scenario) -> Verdict:
    scenario.enter_directory("case")
    command = [scenario.build_program("selectable_model.cpp"), 100000000, "-"]
    output_path = scenario.directory / "output"
    site = Site(scenario, 6)
    site.start_slurm()
    script = scenario.prefix / "share/reprise/reprise.sbatch"
    arguments = ["run", "--quiet", "--nodes", 1, "--workers", 1, "--", *command]
    run_shell('REPRISE_DIRECT_PATHS=/absent sbatch --nodes=6 --output="$@"', output_path, script, *arguments)
    wait_until(lambda: site.read_status("wave1").get("last_acknowledged_position"), "a checkpoint")
    if not scenario.is_control:
        resize = site.start_on_host("wave1", scenario.reprise, "resize", "--run-directory", "run", "--nodes", 6)
        require(resize.wait_for_exit(60).status == 0, f"reprise resize failed: {resize.describe_result()}")
    run_shell("scontrol requeue 1")
    wait_until(lambda: run_shell("squeue --noheader --job=1 -o %T").strip() == "PENDING", "the requeued job")
    line_count = read_text(output_path).count("\nstep ")
    wait_until(lambda: run_shell("squeue --noheader --job=1 -o %T").strip() != "PENDING", "the next start", 60)
    has_continued = poll_until(lambda: read_text(output_path).count("\nstep ") > line_count + 10, 25)
    status = site.read_status("wave1")
    return has_continued, "further steps after the requeue", f"the state {status['state']}: {status['message']}"


run_scenario(check_requeue)
