#!/usr/bin/env python3
"""Runs the recorder on this machine, injects each kind of fault in turn until it ends, and checks the record."""

import argparse
import itertools
import random
import shutil
import signal
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from check_record import check_directories
from deployment import STALL_TIMEOUT_SECONDS, BridgedNetwork, Deployment, send_signal, wait_until
from feature_counts import FEATURES, STEPS_BETWEEN_WAITS
from observe_command import list_handovers

EXIT_STATUS_SKIPPED = 77
FAILURE_TIMEOUT_SECONDS = 1
# The recorder waits for an acknowledgement every 40 steps, so at least one follows each recovery.
STEPS_BETWEEN_FAULTS = 50
DEMOTION_STEP_COUNT = 5 * STEPS_BETWEEN_FAULTS


class FaultInjector:
    """Each fault ends with all nodes running."""

    def __init__(self, deployment: Deployment, seed: int) -> None:
        self.deployment = deployment
        self.random = random.Random(seed)

    def list_faults(self) -> list[Callable[[], None]]:
        faults = [self.kill_program, self.pause_program, self.kill_agent, self.pause_node, self.kill_during_recovery,
                  self.kill_all_nodes, self.terminate_all_nodes]
        if self.deployment.network:
            faults += [self.cut_off_nodes, self.replace_disk, self.roll_back_disk, self.resume_with_late_nodes]
        return self.random.sample(faults, len(faults))

    def choose_node(self) -> int:
        coordinator = self.deployment.find_coordinator()
        return self.random.choice([coordinator, self.random.randrange(self.deployment.node_count)])

    def choose_minority(self) -> list[int]:
        first, node_count = self.choose_node(), self.deployment.node_count
        return [(first + offset) % node_count for offset in range(self.random.randint(1, (node_count - 1) // 2))]

    def wait_for_survivors(self) -> None:
        """Returns before the fault is detected, during the recovery, or once the others have moved on."""
        step = self.deployment.get_step() + STEPS_BETWEEN_FAULTS // 2
        wait_until(lambda: self.deployment.get_step() >= step,
                   self.random.choice([0.5, 1.2, 10, 10]) * FAILURE_TIMEOUT_SECONDS)

    def pause_processes(self, pids: list[int]) -> None:
        send_signal(pids, signal.SIGSTOP)
        self.wait_for_survivors()
        send_signal(pids, signal.SIGCONT)

    def kill_program(self) -> None:
        send_signal(self.deployment.list_programs(self.choose_node()), signal.SIGKILL)

    def kill_program_without_standby(self) -> None:
        programs = self.deployment.list_programs(self.choose_node())
        send_signal(list(self.deployment.list_active_programs().intersection(programs)), signal.SIGKILL)

    def cause_handover(self) -> None:
        """Pauses a worker until the others have moved on, and waits until it has a rank again."""
        deployment = self.deployment
        pids = list(deployment.list_node_processes(1))
        send_signal(pids, signal.SIGSTOP)
        deployment.wait_for_step(deployment.get_step() + STEPS_BETWEEN_FAULTS // 2)
        send_signal(pids, signal.SIGCONT)
        if not wait_until(lambda: any(map(list_handovers, deployment.directory.glob("record-*/*.stderr"))),
                          STALL_TIMEOUT_SECONDS):
            raise TimeoutError(f"node 1 did not rejoin within {STALL_TIMEOUT_SECONDS} s")

    def cause_demotion(self, first_step: int) -> None:
        """Causes two recoveries: the first demotes the other programs, and the second makes them active again.

        A program is not demoted if it has called collect_statistics since the checkpoint, which may be so at every
        other fault. The recorder must not call it from `first_step` on.
        """
        self.deployment.wait_for_step(first_step + STEPS_BETWEEN_FAULTS)
        self.kill_program_without_standby()
        # A checkpoint must pass the demoted programs, which may be ahead of the recorded step.
        self.deployment.wait_for_step(self.deployment.get_step() + STEPS_BETWEEN_WAITS + STEPS_BETWEEN_FAULTS)
        self.kill_program_without_standby()

    def pause_program(self) -> None:
        self.pause_processes(self.deployment.list_programs(self.choose_node()))

    def pause_node(self) -> None:
        nodes = self.choose_minority()
        pids = [pid for node in nodes for pid in self.deployment.list_node_processes(node)]
        with self.deployment.record_isolation(nodes, is_pause=True):
            self.pause_processes(pids)

    def kill_agent(self) -> None:
        node = self.choose_node()
        send_signal(list(self.deployment.list_node_processes(node))[:1], signal.SIGKILL)
        if self.deployment.network:
            self.deployment.kill_commands([node])
            self.wait_for_survivors()
            self.deployment.start_command(node)

    def kill_during_recovery(self) -> None:
        self.kill_program()
        time.sleep(self.random.uniform(0, 0.2))
        self.kill_agent()

    def cut_off_nodes(self) -> None:
        assert self.deployment.network
        nodes = self.choose_minority()
        with self.deployment.record_isolation(nodes, is_pause=False):
            self.deployment.network.set_partition(nodes)
            self.wait_for_survivors()
            self.deployment.network.set_partition([])

    def replace_disk(self) -> None:
        nodes = self.choose_minority()[:2]
        self.deployment.kill_commands(nodes)
        self.remove_disks(nodes)
        self.wait_for_survivors()
        for node in nodes:
            self.deployment.start_command(node)

    def roll_back_disk(self) -> None:
        node = self.choose_node()
        disk, backup = self.deployment.get_node_directory(node), self.deployment.directory / "old-disk"
        self.deployment.kill_commands([node])
        shutil.copytree(disk, backup, ignore=shutil.ignore_patterns("etcd"))
        self.deployment.start_command(node)
        self.deployment.wait_for_step(self.deployment.get_step() + STEPS_BETWEEN_FAULTS)
        self.deployment.kill_commands([node])
        shutil.rmtree(disk)
        backup.rename(disk)
        self.deployment.start_command(node)

    def remove_disks(self, nodes: list[int]) -> None:
        for node in nodes:
            shutil.rmtree(self.deployment.get_node_directory(node), ignore_errors=True)
            if self.deployment.network:
                shutil.rmtree(self.deployment.record_directories[node] / "outputs", ignore_errors=True)

    def kill_all_nodes(self) -> None:
        nodes = self.choose_minority()[:2]
        self.deployment.kill_commands(list(self.deployment.observers))
        self.remove_disks(nodes)
        self.deployment.start_all_commands("--resume")

    def resume_with_late_nodes(self) -> None:
        """The first majority to return consists of one empty disk and nodes that missed the last checkpoint."""
        nodes = self.random.sample(range(self.deployment.node_count), self.deployment.node_count)
        stale_count = (len(nodes) - 1) // 2
        self.deployment.kill_commands(nodes[:stale_count])
        step = self.deployment.get_step() + STEPS_BETWEEN_FAULTS
        wait_until(lambda: self.deployment.get_step() >= step, 10 * FAILURE_TIMEOUT_SECONDS)
        self.deployment.kill_commands(nodes)
        self.remove_disks([nodes[stale_count]])
        for node in nodes[:stale_count + 1]:
            self.deployment.start_command(node, "--resume", "--startup-timeout", "0.5")
        time.sleep(3 * FAILURE_TIMEOUT_SECONDS)
        for node in nodes[stale_count + 1:]:
            self.deployment.start_command(node, "--resume")

    def terminate_all_nodes(self) -> None:
        observers = list(self.deployment.observers.values())
        send_signal([observer.pid for observer in observers], signal.SIGTERM)
        for observer in observers:
            observer.wait(STALL_TIMEOUT_SECONDS)
        self.deployment.start_all_commands("--resume")


def list_required_features(options: argparse.Namespace) -> list[str]:
    # With spares, a node that returns stays a spare. A program with loop state is never demoted.
    is_possible = {"handovers": not options.spares, "demotions": not options.loop_state}
    return [name for name in FEATURES if options.grid and is_possible.get(name, True)]


def run_with_faults(deployment: Deployment, options: argparse.Namespace) -> None:
    injector = FaultInjector(deployment, options.seed)
    # The run also advances while a fault lasts.
    step_count = (options.rounds * len(injector.list_faults()) + 2) * 2 * STEPS_BETWEEN_FAULTS
    first_faults = [injector.kill_program_without_standby] if options.grid else []
    if "handovers" in list_required_features(options):
        first_faults.append(injector.cause_handover)
    step_count += len(first_faults) * STEPS_BETWEEN_FAULTS
    needs_demotion = "demotions" in list_required_features(options) and not options.random_demotions
    total_step_count = step_count + (DEMOTION_STEP_COUNT if needs_demotion else 0)
    deployment.recorder_options += ["--steps", str(total_step_count), "--statistics-steps",
                                    str(STEPS_BETWEEN_FAULTS if options.random_demotions else step_count)]
    deployment.start_all_commands()
    for fault in itertools.chain(first_faults, (fault for _ in itertools.count() for fault in injector.list_faults())):
        if deployment.get_step() > step_count - 5 * STEPS_BETWEEN_FAULTS:
            break
        deployment.wait_for_step(deployment.get_step() + STEPS_BETWEEN_FAULTS + injector.random.randrange(10))
        print(f"{time.strftime('%T')} step {deployment.get_step()}: {fault.__name__}", flush=True)
        fault()
    if needs_demotion:
        injector.cause_demotion(step_count)
    deployment.wait_for_step(total_step_count - 20)
    if not wait_until(deployment.has_finished, STALL_TIMEOUT_SECONDS):
        raise TimeoutError(f"no command exited with status 0 within {STALL_TIMEOUT_SECONDS} s of the last steps")
    for observer in deployment.observers.values():
        observer.wait(STALL_TIMEOUT_SECONDS)
    if options.output_location == "local":
        deployment.collect_outputs()


def share_output_directory(deployment: Deployment) -> None:
    output_directory = deployment.directory / "outputs"
    output_directory.mkdir()
    for directory in deployment.record_directories:
        directory.mkdir()
        (directory / "outputs").symlink_to(output_directory)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--build-directory", type=Path, default="build", help="holds bin/ and test-bin/")
    parser.add_argument("--mode", choices=["launcher", "machines"], default="launcher",
                        help="reprise run, or reprise node in network namespaces, which needs root")
    parser.add_argument("--nodes", type=int, default=5, help="at least 3; with --mode machines, spares included")
    parser.add_argument("--spares", type=int, default=0, help="as for reprise")
    parser.add_argument("--workers", type=int, default=1, help="as for reprise")
    parser.add_argument("--standby", default="auto", help="as for reprise")
    parser.add_argument("--output-location", default="auto", help="as for reprise")
    parser.add_argument("--rounds", type=int, default=1, help="the length of the run, in rounds of all fault kinds")
    parser.add_argument("--seed", type=int, default=1, help="selects the stream and the faults")
    parser.add_argument("--loop-state", action="store_true", help="the recorder registers its loop state")
    parser.add_argument("--grid", action="store_true",
                        help=f"as for the recorder; the record must have {', '.join(FEATURES)}")
    parser.add_argument("--random-demotions", action="store_true",
                        help="the random faults must cause the demotion, so only the first steps collect statistics")
    parser.add_argument("--large-field", action="store_true", help="as for the recorder")
    parser.add_argument("--wrapper-script", action="store_true", help="a shell starts the recorder in a pipeline")
    return parser.parse_args()


def main() -> int:
    options = parse_options()
    try:
        network = BridgedNetwork(options.nodes) if options.mode == "machines" else None
    except PermissionError as error:
        print(f"skipped: {error}")
        return EXIT_STATUS_SKIPPED
    directory = Path(tempfile.mkdtemp(prefix="reprise-promises-"))
    print(f"{directory} is kept if the check fails", flush=True)
    run_options = ["--workers", str(options.workers), "--spares", str(options.spares), "--option", "may_spin=false",
                   "--failure-timeout", str(FAILURE_TIMEOUT_SECONDS), "--checkpoint-interval", "0.3",
                   "--standby", options.standby, "--output-location", options.output_location]
    recorder_options = ["--tiles", str(4 * options.nodes), "--seed", str(options.seed), "--task-us", "400"]
    recorder_options += ["--grid"] if options.grid else []
    recorder_options += ["--large-field"] if options.large_field else []
    deployment = Deployment(directory, options.build_directory.resolve(), options.nodes, network, run_options,
                            recorder_options + (["--loop-state"] if options.loop_state else []))
    deployment.has_wrapper_script = options.wrapper_script
    if options.output_location == "shared":
        share_output_directory(deployment)
    try:
        run_with_faults(deployment, options)
    except Exception:
        deployment.print_state()
        raise
    finally:
        deployment.kill_commands(list(deployment.observers))
    # With --startup-timeout, a majority that lacks the newest state may use an epoch's number again.
    if not check_directories(deployment.record_directories, required_features=list_required_features(options),
                             omitted_checks=["check_epochs", "check_shown_positions"]):
        return 1
    shutil.rmtree(directory)
    return 0


if __name__ == "__main__":
    sys.exit(main())
