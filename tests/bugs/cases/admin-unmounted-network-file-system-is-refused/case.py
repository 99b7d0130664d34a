"""Bug: A run wrote its checkpoints to the local disk, below the mount point of a network file system.

Trigger: /etc/fstab lists the file system of the --checkpoint-directory, which is not mounted. In the control, it is.
"""

from harness.processes import run_checked
from harness.scenario import Scenario, run_scenario
from harness.verdict import Verdict


def check_starts(scenario: Scenario) -> Verdict:
    program = scenario.build_program("single_task.cpp")
    shared, local = scenario.create_directory("shared disk"), scenario.create_directory("shared")
    table = scenario.directory / "fstab"
    escaped_path = str(shared).replace(" ", "\\040")
    table.write_text(f"server:/export {escaped_path}/ nfs4 nofail 0 0\n/dev/sdz {local} ext4 nofail 0 0\n")
    run_checked("mount", "--bind", table, "/etc/fstab")
    if scenario.is_control:
        run_checked("mount", "-t", "tmpfs", "tmpfs", shared)
    node_words = ["node", *scenario.get_node_arguments(["127.0.0.1"], 0)]
    results = []
    for index, (words, parent) in enumerate([(["run"], shared), (node_words, shared), (["run"], local)]):
        directory = parent / f"checkpoints-{index}"
        options = ["--run-directory", f"run-{index}", "--workers", 1, "--checkpoint-directory", directory]
        process = scenario.start_process([scenario.reprise, *words, *options, "--", program]).wait_for_exit(60)
        results.append((process.status, f"{shared} of /etc/fstab" in process.error, directory.exists()))
    expected = [(0, False, True) if scenario.is_control else (1, True, False)] * 2 + [(0, False, True)]
    return results == expected, expected, results


run_scenario(check_starts)
