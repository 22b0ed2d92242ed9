"""A phone that runs an application on the Python binding in place of `roamlink up`."""

import sys
from pathlib import Path

from lab import Phone
from lab.loopback import BINDING_ENVIRONMENT
from promise_check.history import CommandRun
from promise_check.plan import ELASTIC_PHONES, GROUP_PHONES, STREAM_PHONES

REPOSITORY = Path(__file__).parents[1]


class ApplicationPhone(Phone):
    def start_application(self, seed: int) -> None:
        caller, callee = ELASTIC_PHONES
        if self.name in GROUP_PHONES:
            module, arguments = "group_application", [self.name]
        elif self.name in STREAM_PHONES:
            module, arguments = "stream_application", [self.name]
        else:
            module = "elastic_application"
            arguments = [callee, "--caller"] if self.name == caller else [caller]
        self._process = self.start_process(
            "env",
            f"PYTHONPATH={REPOSITORY}:{BINDING_ENVIRONMENT['PYTHONPATH']}",
            f"ROAMLINK_LIBRARY={BINDING_ENVIRONMENT['ROAMLINK_LIBRARY']}",
            *(sys.executable, "-m", f"promise_check.{module}", self.state_directory, *arguments),
            f"--seed={seed}",
            f"--clock-offset={self.clock_offset_s}",
            clock_offset_s=self.clock_offset_s,
            is_stdout_file=True,  # A full pipe would block the application, and so expire frames.
        )
        self._process.wait_for_event("ready")


def split_calls(application_run: CommandRun) -> list[CommandRun]:
    """Return one run for each call that the caller opened, as if it were a `roamlink call`."""
    runs: list[CommandRun] = []
    for event in application_run.get_events("call_opened", "call_connected", "call_closed"):
        if event["event"] == "call_opened":
            start_time, end_time = event["lab_time"], application_run.end_time
            runs.append(CommandRun(application_run.phone, event["peer"], start_time, end_time))
        runs[-1].events.append(event)
        if event["event"] == "call_closed":
            runs[-1].end_time, runs[-1].exit_status = event["lab_time"], 1
    return runs
