"""Programs that run inside a lab, and their JSON events."""

import contextlib
import json
import shlex
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import Any, TypeVar

import psutil

from lab.errors import LabError

Event = dict[str, Any]
Value = TypeVar("Value")

DEFAULT_TIMEOUT_S = 20.0
"""Long enough for a machine with two busy cores."""
POLL_INTERVAL_S = 0.01
FILE_POLL_INTERVAL_S = 0.005
MAX_ERROR_OUTPUT_LENGTH = 2000


def wait_until(
    get_value: Callable[[], Value | None], description: str, timeout_s: float = DEFAULT_TIMEOUT_S
) -> Value:
    """Return the first truthy result of `get_value`, or raise `LabError` after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not (value := get_value()):
        if time.monotonic() > deadline:
            raise LabError(f"timed out after {timeout_s} s waiting for {description}")
        time.sleep(POLL_INTERVAL_S)
    return value


class Process:
    """A running program. Each JSON object on its stdout becomes an event.

    An event gets `lab_time`, the true time at which the lab read it. Output is also kept in
    `stdout_path` and `stderr_path`.
    """

    def __init__(
        self,
        wrapper: Sequence[str],
        arguments: Sequence[str],
        log_stem: Path,
        *,
        is_stdout_file: bool = False,
    ) -> None:
        """Run `arguments` as the only child of the command `wrapper`.

        With `is_stdout_file`, the program itself writes `stdout_path`, which so has every line even
        if this process is killed. Its events are read up to `FILE_POLL_INTERVAL_S` later.
        """
        self.command_line = shlex.join(arguments)
        self.stdout_path = Path(f"{log_stem}.out")
        self.stderr_path = Path(f"{log_stem}.err")
        self.events: list[Event] = []
        self._system_process: psutil.Process | None = None
        self._event_lock = threading.Lock()
        self._handle_event: Callable[[Event], None] = self.events.append
        with self.stdout_path.open("wb") as stdout, self.stderr_path.open("wb") as stderr:
            self._wrapper = subprocess.Popen(
                [*wrapper, *arguments],
                stdin=subprocess.PIPE,
                stdout=stdout if is_stdout_file else subprocess.PIPE,
                stderr=stderr,
                # Keeps Ctrl-C away. If the lab is killed while the program is paused, the kernel
                # sends SIGHUP and SIGCONT to the orphaned group, which ends the wrapper.
                process_group=0,
            )
        self._reader = threading.Thread(target=self._read_events, daemon=True)
        self._reader.start()

    @property
    def is_running(self) -> bool:
        return self._wrapper.poll() is None

    def get_events(self, name: str) -> list[Event]:
        return [event for event in self.events if event.get("event") == name]

    def forward_events(self, handler: Callable[[Event], None]) -> None:
        """Pass the earlier events to `handler`, and each later one instead of keeping it."""
        with self._event_lock:
            for event in self.events:
                handler(event)
            self._handle_event = handler

    def wait_for_event(
        self, name: str, *, since: float = 0, timeout_s: float = DEFAULT_TIMEOUT_S
    ) -> Event:
        """Return the first event `name` read after `since`. Raises if the program exits."""

        def find_event() -> Event | None:
            has_finished = not self._reader.is_alive()
            for event in self.get_events(name):
                if event["lab_time"] >= since:
                    return event
            if has_finished:
                raise LabError(f"exit status {self._wrapper.wait()} before event {name!r}")
            return None

        try:
            return wait_until(find_event, f"event {name!r}", timeout_s)
        except LabError as error:
            raise LabError(f"{error}: {self._describe()}") from None

    def wait_for_exit(self, timeout_s: float = DEFAULT_TIMEOUT_S) -> int:
        """Return the exit status, or the negated number of the signal that ended the program."""
        try:
            status = self._wrapper.wait(timeout_s)
        except subprocess.TimeoutExpired:
            raise LabError(f"no exit within {timeout_s} s: {self._describe()}") from None
        self._reader.join(timeout_s)
        return status

    def wait_for_success(self, timeout_s: float = DEFAULT_TIMEOUT_S) -> None:
        if (status := self.wait_for_exit(timeout_s)) != 0:
            raise LabError(f"exit status {status}: {self._describe()}")

    def write_stdin(self, data: bytes) -> None:
        assert self._wrapper.stdin is not None
        self._wrapper.stdin.write(data)
        self._wrapper.stdin.flush()

    def get_system_process(self) -> psutil.Process:
        """Return the program's process, for its CPU time and memory. Raises after its exit."""

        def find_children() -> list[psutil.Process]:
            if not self.is_running:
                raise psutil.NoSuchProcess(self._wrapper.pid, self.command_line)
            return list(psutil.Process(self._wrapper.pid).children())

        # The search reads all of /proc, which delays a signal by seconds beside busy threads.
        if self._system_process is None or not self._system_process.is_running():
            self._system_process = wait_until(find_children, f"the start of {self.command_line}")[0]
        return self._system_process

    def send_signal(self, signal_number: signal.Signals) -> None:
        """Signal the program. Does nothing if it has exited."""
        with contextlib.suppress(psutil.NoSuchProcess):
            self.get_system_process().send_signal(signal_number)

    def terminate(self) -> int:
        """Send SIGTERM and return the exit status."""
        self.send_signal(signal.SIGTERM)
        return self.wait_for_exit()

    def kill(self) -> None:
        """Send SIGKILL and wait for the exit."""
        self.send_signal(signal.SIGKILL)
        self._wrapper.send_signal(signal.SIGCONT)
        self.wait_for_exit()

    def pause(self) -> None:
        self.send_signal(signal.SIGSTOP)
        # nsenter stops itself when its child stops, and continues the child when it continues.
        wrapper = psutil.Process(self._wrapper.pid)
        wait_until(lambda: bool(wrapper.status() == psutil.STATUS_STOPPED), "the process to stop")

    def resume(self) -> None:
        self._wrapper.send_signal(signal.SIGCONT)

    @contextlib.contextmanager
    def suspend_process_tree(self) -> Iterator[None]:
        """Pause the program and its children, such as the Endpoint that `call` started."""
        children = self.get_system_process().children()
        for child in children:
            child.suspend()
        try:
            self.pause()
            wait_until(
                lambda: all(child.status() == psutil.STATUS_STOPPED for child in children),
                "the children to stop",
            )
            yield
        finally:
            for child in children:
                child.resume()
            self.resume()

    def close_stdin(self) -> None:
        assert self._wrapper.stdin is not None
        with contextlib.suppress(BrokenPipeError):
            self._wrapper.stdin.close()

    def _read_events(self) -> None:
        for line in self._read_pipe() if self._wrapper.stdout else self._follow_file():
            if line.startswith(b"{"):
                with contextlib.suppress(ValueError), self._event_lock:
                    self._handle_event({**json.loads(line), "lab_time": time.monotonic()})

    def _read_pipe(self) -> Iterator[bytes]:
        assert self._wrapper.stdout is not None
        with self._wrapper.stdout as stdout, self.stdout_path.open("wb", buffering=0) as log:
            for line in stdout:
                log.write(line)
                yield line

    def _follow_file(self) -> Iterator[bytes]:
        partial_line, was_running = b"", True
        with self.stdout_path.open("rb", buffering=0) as file:
            while was_running:
                time.sleep(FILE_POLL_INTERVAL_S)
                was_running = self.is_running
                *lines, partial_line = (partial_line + file.readall()).split(b"\n")
                yield from lines

    def _describe(self) -> str:
        stderr = self.stderr_path.read_text(errors="replace")[-MAX_ERROR_OUTPUT_LENGTH:]
        return (
            f"{self.command_line}\nlast events: {self.events[-3:]}\n{self.stderr_path}:\n{stderr}"
        )
