#!/usr/bin/env python3
"""Runs the recorder on machines that fail, leave and join in a seeded order, and checks the record. Needs root."""

import argparse
import contextlib
import json
import math
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from check_record import check_directories
from deployment import STALL_TIMEOUT_SECONDS, send_signal
from drive_faults import EXIT_STATUS_SKIPPED
from driver_log import MAX_STEP_COUNT, DriverLog, request_end_of_run
from forcing import write_forcing
from machine_pool import Machine, MachinePool
from model import TILE_SIZE

TILE_COUNT = 24
SPARE_MACHINE_COUNT = 16
POLL_INTERVAL_SECONDS = 0.2
SIGTERM_WINDOW_SECONDS = 35  # Signals to most nodes within 30 s stop the run.


class Driver:
    """Each fault stays within what docs/recovery.md and docs/guarantees.md say that a run survives."""

    accepted_client_errors: tuple[str, ...] = ()

    def __init__(self, pool: MachinePool, seed: int) -> None:
        self.pool = pool
        self.random = random.Random(seed)
        self.log = DriverLog(pool.get_record_directory(pool.machines[0]))
        self.members = list(pool.listed_machines)
        self.removed_machines: list[Machine] = []
        self.isolated_machines: list[Machine] = []
        self.coordinator = pool.machines[0]
        self.status: Any = None  # The last one of a running coordinator.
        self.epoch = 0
        self.last_sigterm_time = -math.inf

    def count_fault(self, name: str, machines: list[Machine]) -> None:
        self.log.count_fault(name, f"{machines} of {self.members}, coordinator {self.coordinator}")

    def get_names(self, machines: list[Machine]) -> list[str]:
        return [self.pool.get_record_directory(machine).name for machine in machines]

    def update_status(self) -> bool:
        """Returns whether a reachable machine is the coordinator of a running epoch."""
        for machine in sorted(self.members, key=lambda machine: machine is not self.coordinator):
            is_reachable = machine.is_running() and machine not in self.isolated_machines
            status = self.pool.read_status(machine) if is_reachable else None
            if status and status["state"] == "running" and status["epoch"] >= self.epoch and any(
                    node["rank"] == 0 and node["index"] == machine.get_node_index() for node in status["nodes"]):
                self.coordinator, self.status, self.epoch = machine, status, status["epoch"]
                return True
        return False

    def poll_until(self, condition: Callable[[], bool], timeout_seconds: float) -> bool:
        deadline = time.monotonic() + timeout_seconds
        while not condition():
            has_failed = any(machine.observer and machine.observer.poll() == 1 for machine in self.members)
            if time.monotonic() > deadline or has_failed or not self.pool.list_running_machines():
                return condition()
            time.sleep(POLL_INTERVAL_SECONDS)
        return True

    def require(self, condition: Callable[[], bool], description: str) -> None:
        if not self.poll_until(condition, STALL_TIMEOUT_SECONDS):
            for machine in self.pool.list_running_machines():
                print(f"status of machine {machine}: {json.dumps(self.pool.read_status(machine))}")
            raise TimeoutError(f"expected {description} within {STALL_TIMEOUT_SECONDS} s; "
                               f"the machines {self.pool.list_running_machines()} run")

    def has_passed(self, position: int) -> bool:
        return self.update_status() and self.status["last_acknowledged_position"] > position

    def get_position(self) -> int:
        self.update_status()
        return int(self.status["last_acknowledged_position"]) if self.status else 0

    def wait_for_checkpoint(self) -> None:
        position = self.get_position()
        self.require(lambda: self.has_passed(position), f"a checkpoint after position {position}")

    def has_current_members(self) -> bool:
        """Whether the status shows exactly the members as present."""
        return self.update_status() and {machine.get_node_index() for machine in self.members} == {
            node["index"] for node in self.status["nodes"] if node["state"] in ("running", "spare")}

    def wait_for_membership(self) -> None:
        def is_settled() -> bool:
            return self.has_current_members() and self.status["is_membership_settled"] and (
                sum(not node["is_removed"] for node in self.status["nodes"]) == len(self.members))

        self.require(is_settled, f"the voters {self.members}")

    def wait_for_survivors(self) -> None:
        """Returns before the fault is detected, during the recovery, or once the others have moved on."""
        position = self.get_position()
        if self.poll_until(lambda: self.has_passed(position), self.random.choice([0.3, 1.2, 2, 12, 12])):
            time.sleep(self.random.uniform(0, 1.5))

    def choose_machines(self, count: int) -> list[Machine]:
        """Includes the coordinator in at least half of the calls."""
        machines = self.random.sample(self.members, len(self.members))
        if self.random.random() < 0.5:
            machines.sort(key=lambda machine: machine is not self.coordinator)
        return machines[:count]

    def choose_minority(self, max_count: int = 100) -> list[Machine]:
        return self.choose_machines(self.random.randint(1, max(1, min(max_count, (len(self.members) - 1) // 2))))

    def crash_machines(self, name: str, machines: list[Machine]) -> None:
        self.count_fault(name, machines)
        self.pool.kill_machines(machines, is_silent=self.random.random() < 0.5)

    def remove_members(self, machines: list[Machine]) -> None:
        self.members = [machine for machine in self.members if machine not in machines]
        self.removed_machines += machines

    def start_empty_machine(self, machine: Machine, *options: str) -> None:
        """An empty machine of the host list finds the run only through another one."""
        machine.erase_disk()
        contacts = [member for member in self.members if member.is_running() and member.get_node_index() is not None
                    and member not in self.isolated_machines]
        if "--hosts" not in machine.host_options or not set(contacts) & set(self.pool.listed_machines):
            machine.host_options = ["--join", self.random.choice(contacts).host]
            shutil.rmtree(machine.directory / "backup", ignore_errors=True)
        self.pool.start_node(machine, *options)

    def kill_program(self) -> None:
        machines = self.choose_machines(1)
        self.count_fault("kill_program", machines)
        send_signal([pid for pid, command in machines[0].list_processes().items()
                     if command.startswith(self.pool.recorder)], signal.SIGKILL)

    def pause_machines(self) -> None:
        self.isolated_machines = machines = self.choose_minority()
        self.count_fault("pause_machines", machines)
        pids = [pid for machine in machines for pid in machine.list_processes()]
        with self.pool.record_isolation(machines, is_pause=True):
            send_signal(pids, signal.SIGSTOP)
            self.wait_for_survivors()
            send_signal(pids, signal.SIGCONT)
        self.isolated_machines = []

    def cut_off_machines(self) -> None:
        self.isolated_machines = machines = self.choose_minority()
        self.count_fault("cut_off_machines", machines)
        with self.pool.record_isolation(machines, is_pause=False):
            self.pool.network.set_partition([machine.number for machine in machines])
            self.wait_for_survivors()
            self.pool.network.set_partition([])
        self.isolated_machines = []

    def reboot_machines(self) -> None:
        machines = self.choose_minority()
        self.crash_machines("reboot_machines", machines)
        self.wait_for_survivors()
        for machine in machines:
            machine.save_backup()
            self.pool.start_node(machine)

    def roll_back_disk(self) -> None:
        if not any(machine.has_backup() for machine in self.members):
            self.reboot_machines()
            self.wait_for_membership()
            self.wait_for_checkpoint()
        machine = self.random.choice([machine for machine in self.members if machine.has_backup()])
        self.crash_machines("roll_back_disk", [machine])
        machine.restore_backup()
        self.wait_for_survivors()
        self.pool.start_node(machine)

    def replace_disks(self) -> None:
        machines = self.choose_minority(2)
        self.crash_machines("replace_disks", machines)
        self.wait_for_survivors()
        for machine in machines:
            self.start_empty_machine(machine)

    def crash_during_recovery(self) -> None:
        self.kill_program()
        time.sleep(self.random.uniform(0, 0.3))
        self.reboot_machines()

    def choose_survivable_loss(self, claim: dict[str, Any]) -> tuple[str, list[Machine]]:
        choices = [("lose_machines", self.choose_machines(claim["machine_count"]))]
        if claim["failure_domains"]:
            domain = self.random.choice(claim["failure_domains"])
            choices += 2 * [("lose_domain", [machine for machine in self.members if machine.domain == domain])]
        if claim["adjacent_machine_count"] > claim["machine_count"]:
            # The claim refers to the whole host list, in which removed machines keep their positions.
            windows = [[machine for machine in self.members
                        if machine.get_node_index() in range(first, first + claim["adjacent_machine_count"])]
                       for first in range(len(self.status["nodes"]))]
            choices += 2 * [("lose_adjacent_machines", max(self.random.sample(windows, len(windows)), key=len))]
        return self.random.choice(choices)

    def lose_claimed_machines(self) -> None:
        """Destroys as much as the status calls survivable, and often does so again as soon as it has a new claim."""
        for _ in range(self.random.randint(1, 2)):
            self.require(lambda: self.has_current_members() and self.status["survivable_losses"] is not None,
                         "a claim of survivable losses")
            claim = self.status["survivable_losses"]
            name, machines = self.choose_survivable_loss(claim)
            if not machines or len(self.members) - len(machines) < 3:
                return
            self.crash_machines(name, machines)
            self.remove_members(machines)
            # The observers may see an acknowledgement that preceded the loss a little later.
            start_time = time.time() + 1
            try:
                self.require(lambda: self.has_current_members() and time.time() > start_time,
                             f"a running epoch without {machines}")
                self.wait_for_checkpoint()
                self.wait_for_checkpoint()
            finally:
                self.log.append_event("claimed_loss", start_time, time.time(), self.get_names(machines), claim)

    def lose_machines_in_turn(self) -> None:
        while len(self.members) > 3:
            machines = self.choose_machines(1)
            self.crash_machines("lose_machine_in_attrition", machines)
            self.remove_members(machines)
            self.wait_for_membership()
        self.wait_for_checkpoint()
        self.return_removed_machines()

    def return_removed_machines(self) -> None:
        """At most one disk is rolled back, and the empty ones are no majority of the host list."""
        machines = self.removed_machines[-len(self.pool.listed_machines):]
        if not machines:
            return
        self.removed_machines = []
        empty_count = self.random.randint(0, min(len(machines), (len(self.pool.listed_machines) - 1) // 2))
        empty_machines = self.random.sample(machines, empty_count)
        old_machines = [machine for machine in machines if machine not in empty_machines]
        for machine in [machine for machine in old_machines if machine.has_backup()][:1]:
            self.count_fault("return_with_rolled_back_disk", [machine])
            machine.restore_backup()
        if empty_machines:
            self.count_fault("return_with_empty_disk", empty_machines)
        is_isolated = self.random.random() < 0.6
        if old_machines:
            self.count_fault("return_with_old_disk", old_machines)
        if is_isolated:
            self.count_fault("return_in_isolation", machines)
            self.pool.network.set_partition([machine.number for machine in machines])
        start_time = time.time()
        for machine in old_machines:
            self.pool.start_node(machine)
        for machine in empty_machines:
            self.start_empty_machine(machine)
        if is_isolated:
            # Restarted voters go on without the absent ones after up to 30 s.
            time.sleep(self.random.choice([5, 5, 5, 35]))
            self.log.append_event("minority", start_time, time.time(), self.get_names(machines))
            self.pool.network.set_partition([])
        self.members += machines

    @contextlib.contextmanager
    def record_planned_change(self, name: str, machines: list[Machine]) -> Iterator[None]:
        start_time = time.time()
        self.wait_for_checkpoint()
        self.count_fault(name, machines)
        yield
        self.wait_for_membership()
        self.wait_for_checkpoint()
        self.wait_for_checkpoint()
        self.log.append_event("planned_change", start_time, time.time(), name)

    def wait_for_client(self, client: subprocess.Popen[bytes]) -> None:
        self.require(lambda: client.poll() is not None, "the exit of reprise drain or resize")
        message = client.communicate()[1].decode()
        if client.returncode != 0 and not any(text in message for text in self.accepted_client_errors):
            raise TimeoutError(f"expected the exit status 0, got {client.returncode}: {message}")

    def wait_for_exits(self, machines: list[Machine]) -> None:
        self.require(lambda: not any(machine.is_running() for machine in machines), f"the exit of {machines}")

    def choose_new_machines(self) -> list[Machine]:
        return [machine for machine in self.pool.machines if machine.observer is None][:self.random.randint(1, 2)]

    def join_machines(self) -> None:
        machines = self.choose_new_machines()
        if not machines or len(self.members) > len(self.pool.listed_machines):
            return
        with self.record_planned_change("join_machines", machines):
            for machine in machines:
                self.start_empty_machine(machine)
            self.members += machines

    def resize_run(self) -> None:
        node_count = self.random.randint(2, len(self.members))
        with self.record_planned_change("resize_run", []):
            self.wait_for_client(self.pool.start_client(self.choose_machines(1)[0], "resize", f"--nodes={node_count}"))
            self.require(lambda: self.update_status() and node_count == sum(
                node["rank"] is not None for node in self.status["nodes"]), f"{node_count} active nodes")

    def drain_machines(self) -> None:
        self.request_drain(self.choose_machines(self.random.randint(1, 3))[:len(self.members) - 3])

    def drain_coordinator(self) -> None:
        self.request_drain([self.coordinator])

    def request_drain(self, machines: list[Machine]) -> None:
        if not machines:
            return
        with self.record_planned_change("drain_machines", machines):
            self.wait_for_client(self.pool.start_client(
                self.choose_machines(1)[0], "drain", *(str(machine.get_node_index()) for machine in machines)))
            self.wait_for_exits(machines)
            self.remove_members(machines)

    def send_sigterms(self, machines: list[Machine]) -> None:
        """A machine may thus get its signal while another one is drained onto it."""
        delay_seconds = self.random.choice([0, 0.5, 1.5])
        for machine in machines:
            send_signal(list(machine.list_processes())[:1], signal.SIGTERM)
            time.sleep(delay_seconds)
        self.last_sigterm_time = time.monotonic()

    def terminate_machines(self) -> None:
        machines = self.choose_minority(2)[:len(self.members) - 3]
        if not machines or time.monotonic() < self.last_sigterm_time + SIGTERM_WINDOW_SECONDS:
            return
        with self.record_planned_change("terminate_machines", machines):
            self.send_sigterms(machines)
            self.wait_for_exits(machines)
            self.remove_members(machines)

    def fail_during_drain(self) -> None:
        if len(self.members) < 5:
            return
        leaving, failing = self.random.sample(self.choose_machines(2), 2)
        self.count_fault("drain_before_fault", [leaving])
        client = self.pool.start_client(self.coordinator, "drain", str(leaving.get_node_index()))
        time.sleep(self.random.uniform(0, 2))
        self.crash_machines("reboot_during_drain", [failing])
        self.wait_for_survivors()
        self.pool.start_node(failing)
        # The request may be lost with the machine that received it, so the machine is taken in any case.
        self.poll_until(lambda: not leaving.is_running(), 10)
        client.kill()
        client.wait()
        self.pool.kill_machines([leaving])
        self.remove_members([leaving])

    def fail_during_join(self) -> None:
        machines = self.choose_new_machines()
        if not machines or len(self.members) > len(self.pool.listed_machines):
            return
        self.count_fault("join_before_fault", machines)
        for machine in machines:
            self.start_empty_machine(machine)
        time.sleep(self.random.uniform(0.2, 2))
        self.random.choice([self.kill_program, self.pause_machines, self.cut_off_machines])()
        self.members += machines

    def resume_all_machines(self) -> None:
        for machine in self.members:
            self.pool.start_node(machine, "--resume")

    def crash_all_machines(self) -> None:
        self.crash_machines("crash_all_machines", self.members)
        for machine in self.choose_minority(2)[self.random.randint(0, 1):]:
            if "--hosts" in machine.host_options:
                self.count_fault("erase_disk_in_outage", [machine])
                machine.erase_disk()
        self.resume_all_machines()

    def terminate_most_machines(self) -> None:
        machines = self.choose_machines(self.random.randint(len(self.members) // 2 + 1, len(self.members)))
        self.count_fault("terminate_most_machines", machines)
        self.send_sigterms(machines)
        self.wait_for_exits(self.members)
        self.resume_all_machines()

    def list_faults(self) -> list[Callable[[], None]]:
        faults = [self.kill_program, self.pause_machines, self.cut_off_machines, self.reboot_machines,
                  self.roll_back_disk, self.replace_disks, self.crash_during_recovery, self.lose_claimed_machines,
                  self.lose_claimed_machines, self.lose_machines_in_turn, self.return_removed_machines,
                  self.join_machines, self.join_machines, self.resize_run, self.drain_machines, self.terminate_machines,
                  self.fail_during_drain, self.fail_during_join, self.crash_all_machines, self.terminate_most_machines]
        return self.random.sample(faults, len(faults))

    def run_with_faults(self, seconds: float, fault_names: list[str]) -> None:
        for machine in self.members:
            self.pool.start_node(machine)
        deadline = time.monotonic() + seconds
        faults: list[Callable[[], None]] = []
        while True:
            self.wait_for_checkpoint()
            self.wait_for_membership()
            self.wait_for_checkpoint()
            if time.monotonic() > deadline:
                break
            if len(self.members) < 5 and self.random.random() < 0.5:
                self.random.choice([self.return_removed_machines, self.join_machines])()
                continue
            faults = faults or [getattr(self, name) for name in fault_names] or self.list_faults()
            faults.pop(0)()
        request_end_of_run(list(map(self.pool.get_record_directory, self.pool.machines)))
        self.wait_for_exits(self.members)
        self.log.append_event("export", self.pool.export_checkpoint(self.members, "first"))
        if "local" in self.pool.run_options:
            print("reprise collect exited with", self.pool.collect_outputs(self.choose_machines(len(self.members))))


def configure_run(pool: MachinePool, directory: Path, generator: random.Random) -> None:
    pool.run_options = ["--spares", generator.choice("012"), "--option", "may_spin=false",
                        "--checkpoint-interval", generator.choice(["0.3", "1"]),
                        "--standby", generator.choice(["auto", "follower"]), "--workers", generator.choice("13"),
                        "--option", "is_compilation_forced=true",
                        "--output-location", generator.choice(["auto", "auto", "local"])]
    pool.recorder_options = ["--tiles", str(TILE_COUNT), "--steps", str(MAX_STEP_COUNT), "--task-us", "1000",
                             "--seed", str(generator.randrange(1000)), "--history", "--named-checkpoint",
                             "--forcing",
                             write_forcing(directory / "forcing", MAX_STEP_COUNT, TILE_COUNT * TILE_SIZE)]
    # With --series, a resume does not jump to the loop state.
    pool.recorder_options += generator.choice([["--series"], ["--loop-state"], ["--series", "--loop-state"]])
    pool.recorder_options += [flag for flag in ("--grid", "--large-field") if generator.random() < 0.5]
    pool.recorder_options += generator.choice([[], ["--statistics-steps", "100"]])


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--build-directory", type=Path, default="build", help="holds bin/ and test-bin/")
    parser.add_argument("--seed", type=int, default=1, help="selects the machines, options, stream and faults")
    parser.add_argument("--seconds", type=float, default=120, help="no fault starts after this time")
    parser.add_argument("--faults", nargs="+", default=[], metavar="METHOD",
                        help="inject these methods of Driver in turn, instead of all in random order")
    return parser.parse_args()


def main() -> int:
    options = parse_options()
    generator = random.Random(options.seed)
    listed_count, domain_count = generator.choice([(5, 0), (6, 3), (7, 4), (8, 4), (9, 3), (12, 0), (12, 3)])
    directory = Path(tempfile.mkdtemp(prefix=f"reprise-membership-{options.seed}-"))
    try:
        pool = MachinePool(directory, options.build_directory.resolve(), listed_count,
                           listed_count + SPARE_MACHINE_COUNT, domain_count)
    except PermissionError as error:
        print(f"skipped: {error}")
        shutil.rmtree(directory)
        return EXIT_STATUS_SKIPPED
    configure_run(pool, directory, generator)
    print(f"{directory} is kept if the check fails\n{listed_count} machines in {domain_count} domains:",
          *pool.run_options, "--", *pool.recorder_options, flush=True)
    driver = Driver(pool, options.seed)
    try:
        with driver.log.record_run():
            driver.run_with_faults(options.seconds, options.faults)
    finally:
        pool.kill_machines(pool.machines)
    if not check_directories([pool.get_record_directory(machine) for machine in pool.machines]):
        return 1
    shutil.rmtree(directory)
    return 0


if __name__ == "__main__":
    sys.exit(main())
