"""A file system on a loop device that can lose its unsynced writes, as in a power loss."""

import fcntl
import os
import shutil
import signal
import struct
import subprocess
from collections.abc import Sequence
from pathlib import Path

from .processes import Process, kill_all, list_process_tree, require, run_checked, send_signal, wait_until
from .trees import read_text

FS_IOC_SHUTDOWN = 0x8004587D  # Equal on ext4 and XFS.
SHUTDOWN_WITHOUT_LOG_FLUSH = 2


class DiskImage:
    """Has the default options of mkfs and mount. The loop device is released with the mount namespace."""

    def __init__(self, mount_point: Path | str, file_system: str = "ext4") -> None:
        self.mount_point = Path(mount_point).resolve()
        self.image_path = self.mount_point.with_name(self.mount_point.name + ".img")
        self.mount_point.mkdir(exist_ok=True)
        run_checked("truncate", "--size", "2G", self.image_path)
        options = ["-E", "lazy_journal_init=1"] if file_system == "ext4" else []
        run_checked(f"mkfs.{file_system}", "-q", *options, self.image_path)
        self.mount_image()

    def mount_image(self) -> None:
        run_checked("mount", "-o", "loop", self.image_path, self.mount_point)

    def sync_files(self) -> None:
        run_checked("sync", "--file-system", self.mount_point)

    def discard_unsynced_writes(self) -> None:
        descriptor = os.open(self.mount_point, os.O_RDONLY)
        try:
            device = os.fstat(descriptor).st_dev
            backing_path = read_text(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/loop/backing_file").strip()
            require(backing_path == str(self.image_path), f"{self.mount_point} is not a mount of {self.image_path}")
            fcntl.ioctl(descriptor, FS_IOC_SHUTDOWN, struct.pack("I", SHUTDOWN_WITHOUT_LOG_FLUSH))
        finally:
            os.close(descriptor)

    def remount_image(self) -> None:
        def try_unmount() -> bool:
            return subprocess.run(["umount", self.mount_point], capture_output=True).returncode == 0

        def is_detached() -> bool:
            paths = Path("/sys/block").glob("loop*/loop/backing_file")
            return all(read_text(path).strip() != str(self.image_path) for path in paths)

        wait_until(try_unmount, f"the unmounting of {self.mount_point}")
        wait_until(is_detached, f"the release of {self.image_path}")
        self.mount_image()


def fill_disk(filler_path: Path, free_bytes: int) -> None:
    """Creates `filler_path`, which leaves `free_bytes` on its file system, also if etcd allocates space meanwhile."""
    def try_allocate() -> bool:
        with open(filler_path, "wb") as filler:
            try:
                os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(filler_path).free - free_bytes)
            except OSError:
                return False
        return True

    wait_until(try_allocate, f"the allocation of {filler_path}")


def suspend_processes(processes: Sequence[Process]) -> None:
    """Also suspends their descendants, including those that start meanwhile."""
    roots = [process.pid for process in processes if process.poll() is None]
    suspended_pids: set[int] = set()
    while new_pids := [pid for root in roots for pid in list_process_tree(root) if pid not in suspended_pids]:
        send_signal(new_pids, signal.SIGSTOP)
        suspended_pids.update(new_pids)


def crash_machine(
    processes: Sequence[Process], disks: Sequence[DiskImage], keeps_unsynced_writes: bool = False
) -> None:
    """Kills `processes` and their descendants at one instant, and mounts `disks` again as a reboot would."""
    suspend_processes(processes)
    for disk in disks:
        if keeps_unsynced_writes:
            disk.sync_files()
        disk.discard_unsynced_writes()
    kill_all(processes)
    for disk in disks:
        disk.remount_image()
