"""Bug: An output whose file system is unmounted for a while counts as removed, and loses its copies.

Trigger: separate disks. `out/` is a file system of its own on node 0, which is unmounted during three checkpoints and
then mounted again. That machine is then lost. The control does not unmount it.
"""

from harness.processes import run_checked, wait_until
from harness.runs import Cluster, format_outcome
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_scenario(scenario: Scenario) -> Verdict:
    program = scenario.build_program("file_operations.cpp")
    operations = ["out out/a", "size out/a", "checkpoint first", "pause 1", "pause 2"]
    operations += [f"checkpoint {name}" for name in ("second", "third", "fourth")] + ["pause 3", "pause 4"]
    run = Cluster(scenario, 4)
    directory = scenario.create_directory(run.get_working_directory(0) / "out")
    run_checked("mount", "-t", "tmpfs", "tmpfs", directory)
    run.start_nodes(["--checkpoint-interval", 1000], [program, 100000, *operations])
    run.wait_for_line("pause 1")
    mount_point = run.mount_point / "work/out"
    enter = ["nsenter", "--target", run.agents[0].pid, "--mount"]
    wait_until((directory / "a").exists, "the delivery")
    if not scenario.is_control:
        run_checked(*enter, "umount", "--lazy", mount_point)
    run.wait_for_line("pause 3")
    run_checked(*enter, "mount", "--bind", directory, mount_point)
    run.kill_node(0)
    status = run.wait_for_exit()
    names = sorted(run.read_files(run.find_coordinator()))
    return status == 0 and names == ["out/a"], "status 0, ['out/a']", format_outcome(run, status, names)


run_scenario(check_scenario)
