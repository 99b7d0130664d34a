"""The files that the recorded calls leave in sequential execution, with every version that a reader may see."""

from dataclasses import dataclass, field


@dataclass
class FileModel:
    outputs: dict[str, str] = field(default_factory=dict)  # The last content of each existing path.
    output_versions: dict[str, list[str]] = field(default_factory=dict)  # The contents of each path, in program order.
    change_positions: dict[str, int] = field(default_factory=dict)  # Of the last change of each output path.
    private_paths: set[str] = field(default_factory=set)  # The outputs whose mode the program has set to 0600.
    removed_stores: set[str] = field(default_factory=set)  # A reader may see these partly removed or renamed.
    histories: dict[str, list[str]] = field(default_factory=dict)  # The record hashes of each existing path.
    history_versions: dict[str, set[tuple[int, str]]] = field(default_factory=dict)  # Record indices and hashes.
    series_lines: list[str] = field(default_factory=list)

    def write_output(self, path: str, content: str, position: int) -> None:
        self.outputs[path] = content
        self.output_versions.setdefault(path, []).append(content)
        self.change_positions[path] = position

    def append_record(self, path: str, record_hash: str) -> None:
        hashes = self.histories.setdefault(path, [])
        self.history_versions.setdefault(path, set()).add((len(hashes), record_hash))
        hashes.append(record_hash)

    def remove_output(self, path: str, position: int) -> None:
        self.outputs.pop(path, None)
        self.change_positions[path] = position
        if path.endswith(".zarr"):
            self.removed_stores.add(path)

    def rename_path(self, source: str, target: str, position: int) -> None:
        if source in self.histories:
            for record_hash in self.histories.pop(source):
                self.append_record(target, record_hash)
            self.removed_stores |= {source, target}
        else:
            self.write_output(target, self.outputs[source], position)
            self.remove_output(source, position)

    def make_private(self, path: str, position: int) -> None:
        self.private_paths.add(path)
        self.change_positions[path] = position
