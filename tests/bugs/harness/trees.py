"""Writes, reads and compares the files below a directory."""

import contextlib
import os
from collections.abc import Mapping
from pathlib import Path

InitialFiles = Mapping[str, str | bytes] | None


def read_text(path: Path | str) -> str:
    """Returns an empty string if `path` cannot be read."""
    with contextlib.suppress(OSError):
        return Path(path).read_bytes().decode(errors="replace")
    return ""


def read_tree(directory: Path | str, includes_all_types: bool = False) -> dict[str, bytes]:
    """Returns the content of each file and symbolic link by its relative path, without Reprise's hidden files."""
    files = {}
    for path in sorted(Path(directory).rglob("*")):
        name = str(path.relative_to(directory))
        if ".reprise-" in name or "__pycache__" in name:
            continue
        if path.is_symlink():
            files[name] = b"link to " + os.readlink(path).encode()
        elif path.is_file():
            files[name] = path.read_bytes()
        elif includes_all_types:
            files[name] = b"<directory>" if path.is_dir() else b"<special file>"
    return files


def write_tree(directory: Path, files: InitialFiles) -> None:
    for name, content in (files or {}).items():
        path = directory / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(content if isinstance(content, bytes) else content.encode())


def describe_difference(expected_files: dict[str, bytes], files: dict[str, bytes]) -> str:
    groups = {
        "missing": sorted(expected_files.keys() - files.keys()),
        "extra": sorted(files.keys() - expected_files.keys()),
        "different": sorted(name for name in files.keys() & expected_files if files[name] != expected_files[name]),
    }
    parts = [f"{len(names)} {kind} ({', '.join(names[:3])})" for kind, names in groups.items() if names]
    return ", ".join(parts) or "equal files"
