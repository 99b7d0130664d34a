"""Confines a task's `contextlib.redirect_stdout` or `redirect_stderr` to it, while other code runs at the same time."""

import contextlib
import sys
import threading
from collections.abc import Callable
from typing import Any

from ._reprise import is_in_concurrent_task

MAX_ROUTER_COUNT = 64


class ThreadState(threading.local):
    def __init__(self) -> None:
        self.redirections: list[tuple[object, "StreamRouter"]] = []
        self.call_depths: dict[str, int] = {}  # By stream name, the unfinished calls of routers.


thread_state = ThreadState()
router_lock = threading.Lock()
# By stream name and id of the program's stream. They outlive their use, since print() only borrows sys.stdout.
routers: dict[tuple[str, int], "StreamRouter"] = {}


class StreamRouter:
    """Replaces sys.stdout or sys.stderr while some task redirects it, and passes each use to its thread's stream."""

    def __init__(self, stream_name: str, program_stream: Any) -> None:
        self._stream_name = stream_name
        self._program_stream = program_stream
        self._targets: list[tuple[int, Any]] = []  # With the id of the thread that has redirected to each.

    def _list_streams(self) -> list[Any]:
        targets = list(self._targets)
        thread_id = threading.get_ident()
        if targets and not is_in_concurrent_task() and thread_id != threading.main_thread().ident:
            thread_id = targets[-1][0]  # A task may have started this thread.
        return [self._program_stream, *(target for owner_id, target in targets if owner_id == thread_id)]

    def _use_stream(self, function: Callable[[Any], Any]) -> Any:
        """A target may wrap the previous sys.stdout, which is this object. So a nested use gets the previous stream."""
        streams = self._list_streams()
        depth = thread_state.call_depths.get(self._stream_name, 0)
        thread_state.call_depths[self._stream_name] = depth + 1
        try:
            return function(streams[max(0, len(streams) - 1 - depth)])
        finally:
            thread_state.call_depths[self._stream_name] = depth

    def __getattr__(self, name: str) -> Any:
        if name not in ("write", "writelines", "flush"):
            return self._use_stream(lambda stream: getattr(stream, name))
        return lambda *arguments: self._use_stream(
            lambda stream: None if stream is None else getattr(stream, name)(*arguments))


def add_target(stream_name: str, target: Any) -> StreamRouter:
    with router_lock:
        stream = getattr(sys, stream_name)
        if isinstance(stream, StreamRouter):
            router = stream
        else:
            key = stream_name, id(stream)
            router = routers[key] = routers.pop(key) if key in routers else StreamRouter(stream_name, stream)
            if len(routers) > MAX_ROUTER_COUNT:
                del routers[next(iter(routers))]
        router._targets.append((threading.get_ident(), target))
        setattr(sys, stream_name, router)
        return router


def remove_target(router: StreamRouter) -> None:
    with router_lock:
        thread_id = threading.get_ident()
        del router._targets[max(index for index, entry in enumerate(router._targets) if entry[0] == thread_id)]
        if not router._targets and getattr(sys, router._stream_name) is router:
            setattr(sys, router._stream_name, router._program_stream)


def isolate_redirections() -> None:
    base_class = contextlib.redirect_stdout.__base__
    enter_for_process, exit_for_process = getattr(base_class, "__enter__"), getattr(base_class, "__exit__")

    def enter_redirection(redirection: Any) -> Any:
        if not is_in_concurrent_task():
            return enter_for_process(redirection)
        thread_state.redirections.append((redirection, add_target(redirection._stream, redirection._new_target)))
        return redirection._new_target

    def exit_redirection(redirection: Any, *details: object) -> None:
        for index in reversed(range(len(thread_state.redirections))):
            if thread_state.redirections[index][0] is redirection:
                return remove_target(thread_state.redirections.pop(index)[1])
        exit_for_process(redirection, *details)

    setattr(base_class, "__enter__", enter_redirection)
    setattr(base_class, "__exit__", exit_redirection)
