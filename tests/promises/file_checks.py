"""Checks the output files, the histories and series.txt of one job. Each check yields a message for each violation."""

from collections import defaultdict
from collections.abc import Callable, Iterator
from pathlib import Path

from job import Job
from record import Files, Log, get_events, hash_content


class FileChecker:
    """A directory may also hold the files of earlier jobs, such as those of another branch."""

    def __init__(self, job: Job, has_ended: bool, acknowledgements: list[tuple[Log, float, int]]) -> None:
        self.record = job.record
        self.expected = job.model.files
        self.all_models = [other.model.files for other in job.list_jobs()]
        self.inputs = job.origin.files.outputs if job.origin else {}
        self.has_ended = has_ended
        self.acknowledgements = acknowledgements
        self.expected_hashes = {path: hash_content(content.encode()) for path, content in self.expected.outputs.items()}

    def is_foreign_copy(self, files: Files, path: str) -> bool:
        """The program removes `path` only on rank 0's machine. A collecting one may still have a file there that
        precedes the hot start, or that it has collected from another branch."""
        if not self.record.collections or path in self.expected.outputs:
            return False
        contents = {content for model in self.all_models for content in model.output_versions.get(path, [])}
        contents -= set(self.expected.output_versions.get(path, [])) - {self.inputs.get(path)}
        return files.outputs.get(path) in {hash_content(content.encode()) for content in contents}

    def is_removed_store(self, path: str) -> bool:
        return any(path in model.removed_stores for model in self.all_models)

    def list_wrong_outputs(self, files: Files) -> list[str]:
        return [path for path in self.expected.change_positions
                if (files.outputs.get(path) != self.expected_hashes.get(path) and not self.is_foreign_copy(files, path))
                or (path in self.expected.private_paths and files.modes.get(path) != 0o600)]

    def list_wrong_histories(self, files: Files) -> list[str]:
        return [path for path in self.expected.history_versions
                if files.histories.get(path, []) != self.expected.histories.get(path, [])]

    def check_some_directory(self, list_wrong_paths: Callable[[Files], list[str]], description: str) -> Iterator[str]:
        candidates = [(list_wrong_paths(files), source) for source, files in self.record.final_files.items()]
        paths, source = min(candidates, key=lambda candidate: len(candidate[0]), default=(["all"], Path()))
        if self.has_ended and paths:
            yield f"no directory holds the last version of all {description}; {source} differs in {paths[:8]}"

    def check_output_files(self) -> Iterator[str]:
        versions: dict[str, set[str]] = defaultdict(set)
        for model in self.all_models:
            for path, contents in model.output_versions.items():
                versions[path].update(hash_content(content.encode()) for content in contents)
        observations = [(log.path, path, content_hash)
                        for log, (path, content_hash) in get_events(self.record.commands, "file")]
        observations += [(source, path, content_hash) for source, files in self.record.final_files.items()
                         for path, content_hash in files.outputs.items()]
        for source, path, content_hash in observations:
            if content_hash not in versions[path] and not self.is_removed_store(path):
                yield f"{source}: {path} held content that no task of the sequential execution writes"
        yield from self.check_some_directory(self.list_wrong_outputs, "output files")

    def check_history(self) -> Iterator[str]:
        observations = [(log.path, path, [entry for entry in hashes if not (
                            self.is_removed_store(path) and entry[1].startswith("incomplete"))])
                        for log, (_, path, hashes) in get_events(self.record.commands, "history")]
        observations += [(source, path, list(enumerate(hashes))) for source, files in self.record.final_files.items()
                         for path, hashes in files.histories.items()]
        for source, path, hashes in observations:
            yield from (f"{source}: record {index} of {path} was {record_hash}, which sequential execution never writes"
                        for index, record_hash in hashes if not any(
                            (index, record_hash) in model.history_versions.get(path, ()) for model in self.all_models))
        yield from self.check_some_directory(self.list_wrong_histories, "histories")

    def check_series(self) -> Iterator[str]:
        texts = ["".join(model.series_lines) for model in self.all_models]
        yield from (f"{source}: series.txt is no prefix of the sequential one"
                    for source, files in self.record.final_files.items()
                    if not any(text.startswith(files.series) for text in texts))
        yield from self.check_some_directory(lambda files: ["series.txt"] if files.series != texts[-1] else [],
                                             "lines of series.txt")

    def check_collections(self) -> Iterator[str]:
        """The destination gets all files of a finished job, and otherwise those before the last checkpoint."""
        yield from (f"{log.path}: exit status {status}"
                    for log, (_, status) in get_events(self.record.collections, "exit") if status != 0)
        for log, (start_time,) in get_events(self.record.collections, "destination"):
            for (members,) in log.events["files"]:
                files = Files(**members)
                paths = self.list_wrong_outputs(files)
                if any(status == 0 and time < start_time for _, (time, status) in
                       get_events(self.record.commands, "exit")):
                    paths += self.list_wrong_histories(files)
                else:
                    position = max((position for _, time, position in self.acknowledgements if time < start_time),
                                   default=0)
                    paths = [path for path in paths
                             if path in self.expected.outputs and self.expected.change_positions[path] < position]
                if paths:
                    yield f"{log.path}: the destination differs in {paths[:8]}"
