#!/usr/bin/env python3
"""Runs seeds of drive_membership.py, drive_resizes.py and drive_sequences.py, and prints a verdict for each promise.

Needs root. Exits with status 1 unless every promise has held and has met its faults.
"""

import argparse
import json
import re
import subprocess
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

LOSSES = ["kill_program", "pause_machines", "cut_off_machines", "reboot_machines"]
RETURNS = ["return_with_old_disk", "return_with_empty_disk", "return_with_rolled_back_disk", "return_in_isolation"]
CHANGES = ["drain_machines", "terminate_machines", "join_machines", "resize_run", "resize_under_launcher",
           "drain_under_launcher"]
OUTAGES = ["crash_all_machines", "terminate_most_machines"]
# For each promise, its checks and the faults without which they say nothing.
PROMISES = {
    "every read equals the sequential model, forcing included": (
        ["check_stream", "check_task_inputs", "check_program_values", "check_replay"], LOSSES + OUTAGES),
    "no task is dropped, or runs twice in a process": (["check_task_counts"], LOSSES),
    "a recovery starts from the last acknowledged checkpoint": (
        ["check_acknowledgements", "check_task_times", "check_resumed_positions"],
        LOSSES + OUTAGES + ["roll_back_disk", "replace_disks"]),
    "no two epochs are active, and removed machines form none": (["check_epochs", "check_minorities"], RETURNS),
    "the acknowledged position in the status never decreases": (["check_shown_positions"], OUTAGES),
    "a drain, a join or a resize repeats no work": (["check_planned_changes"], CHANGES),
    "the losses that the status calls survivable are survived": (
        ["check_survivable_losses"], ["lose_machines", "lose_domain"]),
    "the run goes on down to 3 machines, takes machines back, and ends": (
        ["check_progress", "check_exit_statuses"], ["lose_machine_in_attrition"] + RETURNS),
    "a kept checkpoint outlives the machines that held it": (["check_kept_checkpoint"], ["lose_machine_in_attrition"]),
    "no history record is lost, repeated or seen incomplete": (["check_history"], LOSSES + OUTAGES),
    "output files and files outside tasks equal the sequential ones": (["check_output_files", "check_series"], LOSSES),
    "extensions and branches continue at their checkpoints, and hot starts from the saved state": (
        ["check_continuation", "check_task_inputs"], ["extension", "branch", "hot_start"]),
    "reprise collect brings all files to one machine": (["check_collections"], ["collect_outputs"]),
    "the run goes on without a machine whose link is degraded": (["check_progress"], ["degrade_link"]),
    "each printed line appears once": (["check_standard_output"], LOSSES + CHANGES),
}


def list_commands(options: argparse.Namespace, seed: int) -> list[list[str]]:
    is_launcher = seed % 5 == 0
    commands = [["drive_resizes.py", f"--seconds={options.seconds / 2}"] if is_launcher else
                ["drive_membership.py", f"--seconds={options.seconds}"],
                ["drive_sequences.py", "--mode=launcher"] if is_launcher else
                ["drive_sequences.py", *(f"--without={name}" for name in options.without)]]
    return [[*command, f"--seed={seed}"] for command in commands]


def run_driver(options: argparse.Namespace, command: list[str]) -> str:
    """Returns the driver's output. Its PID namespace ends every process of the run with it."""
    log_path: Path = options.log_directory / f"{Path(command[0]).stem}-{command[-1].partition('=')[2]}.log"
    with log_path.open("w") as log:
        result = subprocess.run(
            ["unshare", "--pid", "--fork", "--mount-proc", "--kill-child", "bash", "-c", '"$@"; exit', "bash",
             sys.executable, "-B", Path(__file__).with_name(command[0]), "--build-directory", options.build_directory,
             *command[1:]], stdout=log, stderr=subprocess.STDOUT, check=False)
    print(f"{' '.join(command)}: {f'FAILED, see {log_path}' if result.returncode else 'ok'}", flush=True)
    return log_path.read_text(errors="replace")


def print_verdicts(outputs: list[str]) -> bool:
    fault_counts: Counter[str] = Counter()
    totals: Counter[str] = Counter()
    for output in outputs:
        for counts in re.findall(r"^faults: (.*)", output, re.MULTILINE):
            fault_counts.update(json.loads(counts))
        for summary in re.findall(r"^\d+ (?:steps|migrations), .*", output, re.MULTILINE):
            totals.update({name: int(count) for count, name in re.findall(r"(\d+) ([a-z ]+)", summary)})
    print(f"{len(outputs)} runs, {fault_counts.total()} faults and changes:", dict(sorted(fault_counts.items())))
    print(", ".join(f"{count} {name}" for name, count in totals.items()))
    verdicts = []
    for promise, (checks, faults) in PROMISES.items():
        failure_count = sum(any(f"FAILED {check}\n" in output for check in checks) for output in outputs)
        unchecked_count = sum(not all(f" {check}\n" in output for check in checks) for output in outputs)
        missing_faults = [fault for fault in faults if not fault_counts[fault]]
        verdicts.append(f"VIOLATED in {failure_count} runs" if failure_count else
                        f"NOT CHECKED in {unchecked_count} runs" if unchecked_count else
                        f"NOT CHECKED with {', '.join(missing_faults)}" if missing_faults else "held")
        print(f"{promise}: {verdicts[-1]}")
    return set(verdicts) == {"held"}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("log_directory", type=Path)
    parser.add_argument("--build-directory", type=Path, default="build", help="holds bin/ and test-bin/")
    parser.add_argument("--first-seed", type=int, default=1, help="every fifth seed uses reprise run on one disk")
    parser.add_argument("--count", type=int, default=10, help="of seeds")
    parser.add_argument("--seconds", type=float, default=120, help="of faults in a run that is no sequence")
    parser.add_argument("--without", action="append", default=[], help="as for drive_sequences.py, on separate disks")
    parser.add_argument("--jobs", type=int, default=2, help="concurrent seeds; each needs about 2 cores")
    options = parser.parse_args()
    options.log_directory.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor(options.jobs) as executor:
        commands = [command for seed in range(options.first_seed, options.first_seed + options.count)
                    for command in list_commands(options, seed)]
        outputs = list(executor.map(lambda command: run_driver(options, command), commands))
    return 0 if print_verdicts(outputs) else 1


if __name__ == "__main__":
    sys.exit(main())
