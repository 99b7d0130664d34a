"""Confines a task's `contextlib.redirect_stdout` or `redirect_stderr` to it, while other code runs at the same time."""

import contextlib
import sys
import threading
from collections import Counter
from collections.abc import Callable
from typing import Any

from ._reprise import is_in_concurrent_task

MAX_ROUTER_COUNT = 64


class ThreadState(threading.local):
    def __init__(self) -> None:
        self.redirections: list[tuple[object, "StreamRouter"]] = []
        self.max_levels: dict[str, int] = {}  # By stream name, the limit for a use inside a target's method.


thread_state = ThreadState()
router_lock = threading.Lock()
# By stream name and id of the program's stream. They outlive their use, since print() only borrows sys.stdout.
routers: dict[tuple[str, int], "StreamRouter"] = {}


class StreamRouter:
    """Replaces sys.stdout or sys.stderr while some task redirects it, and passes each use to its thread's stream."""

    def __init__(self, stream_name: str, program_stream: Any, outer_router: "StreamRouter | None" = None) -> None:
        self._stream_name = stream_name
        self._program_stream = program_stream
        # With the id of the thread that has redirected to each.
        self._targets: list[tuple[int, Any]] = outer_router._targets if outer_router else []
        # One for each level of nesting, so that a saved sys.stdout ignores the redirections inside its own.
        self._level_routers: list[StreamRouter] = outer_router._level_routers if outer_router else []
        self._level_routers.append(self)
        self._level = len(self._level_routers)

    def _select_stream(self) -> Any:
        """Returns what sys.stdout must be for the present targets."""
        level = max(Counter(owner_id for owner_id, _ in self._targets).values(), default=0)
        if level > len(self._level_routers):
            StreamRouter(self._stream_name, self._program_stream, self)
        return self._level_routers[level - 1] if level else self._program_stream

    def _list_streams(self) -> list[Any]:
        targets = list(self._targets)
        thread_id = threading.get_ident()
        if targets and not is_in_concurrent_task() and thread_id != threading.main_thread().ident:
            thread_id = targets[-1][0]  # A task may have started this thread.
        return [self._program_stream, *(target for owner_id, target in targets if owner_id == thread_id)]

    def _use_stream(self, function: Callable[[Any], Any]) -> Any:
        """A target may wrap the previous sys.stdout, which is this object. So a nested use gets the previous stream."""
        streams = self._list_streams()
        max_level = thread_state.max_levels.get(self._stream_name, sys.maxsize)
        level = min(len(streams) - 1, self._level, max_level)
        thread_state.max_levels[self._stream_name] = max(0, level - 1)
        try:
            return function(streams[level])
        finally:
            thread_state.max_levels[self._stream_name] = max_level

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
        setattr(sys, stream_name, router._select_stream())
        return router


def remove_target(router: StreamRouter) -> None:
    with router_lock:
        thread_id = threading.get_ident()
        del router._targets[max(index for index, entry in enumerate(router._targets) if entry[0] == thread_id)]
        stream = getattr(sys, router._stream_name)
        if any(stream is level_router for level_router in router._level_routers):
            setattr(sys, router._stream_name, router._select_stream())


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
