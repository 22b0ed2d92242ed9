"""The calls, lookups and address changes of one machine's phones, skewed toward a few phones."""

import random
import secrets
import threading
from collections.abc import Callable
from functools import partial

from lab import VoiceProbe
from lab.fleet import ANSWER_BRIDGE_PORT
from lab.process import Event
from promise_check.deployment import Deployment
from promise_check.journal import Record, create_frame_record
from promise_check.plan import APPLICATION_PHONES, CALL_PAIRS, PHONES, ROAMER, choose_skewed

Task = Callable[[random.Random], None]

POLL_INTERVAL_S = 0.1
RETRY_INTERVAL_S = 0.3
STATUS_INTERVAL_S = 0.4
LOOKUP_CLIENT_COUNT = 2
STREAM_ID_BITS = 32


class Workload:
    def __init__(self, deployment: Deployment, stop_event: threading.Event) -> None:
        self._deployment = deployment
        self._stop_event = stop_event
        self._phones = [name for name in deployment.phones if name in PHONES]
        self._probes: list[VoiceProbe] = []
        self.tasks: list[Task] = [self._change_addresses] if ROAMER in deployment.phones else []
        if self._phones:
            self.tasks.append(partial(self._sample_handshakes, self._phones))
            self.tasks += [self._run_lookups] * LOOKUP_CLIENT_COUNT
        if application_phones := [name for name in deployment.phones if name in APPLICATION_PHONES]:
            self.tasks.append(partial(self._sample_handshakes, application_phones))
        for call_index, (caller, callee) in enumerate(CALL_PAIRS):
            if caller in self._phones:
                port = ANSWER_BRIDGE_PORT + 2 * (call_index + 1)
                self._add_probe(call_index, caller, port)
                self.tasks.append(partial(self._keep_call_open, caller, callee, port))
            if callee in self._phones:
                self._add_probe(call_index, callee, ANSWER_BRIDGE_PORT)

    def stop_probes(self) -> None:
        for probe in self._probes:
            probe.process.close_stdin()
            probe.process.wait_for_success()

    def _add_probe(self, call_index: int, phone: str, bridge_port: int) -> None:
        # The id must differ between machines, and between the starts of one machine.
        stream_id = secrets.randbits(STREAM_ID_BITS)
        host = self._deployment.phones[phone]
        probe = VoiceProbe(
            host, bridge_port + 1, bridge_port, stream_id=stream_id, is_stdout_file=True
        )
        journal = self._deployment.journal
        source: Record = {"call": call_index, "phone": phone}
        source["id"] = journal.write_start_record(
            "probe", stdout_path=journal.get_relative_path(probe.process.stdout_path), **source
        )

        def record_frame(event: Event) -> None:
            if "frame" in event:
                record = create_frame_record(source, event)
                journal.write_record(record.pop("type"), **record)

        probe.process.forward_events(record_frame)
        self._probes.append(probe)
        # Half of the calls have silences, in which a path can fail unnoticed.
        self.tasks.append(partial(self._talk, probe, call_index % 2 == 1))

    def _talk(self, probe: VoiceProbe, has_silences: bool, generator: random.Random) -> None:
        while not self._stop_event.is_set():
            probe.start_talking()
            self._stop_event.wait(generator.uniform(1, 6) if has_silences else None)
            probe.stop_talking()
            self._stop_event.wait(generator.uniform(0.2, 6))

    def _keep_call_open(self, caller: str, callee: str, port: int, _: random.Random) -> None:
        bridge = f"--udp-bridge=127.0.0.1:{port}=127.0.0.1:{port + 1}"
        while not self._stop_event.wait(RETRY_INTERVAL_S):
            if command := self._deployment.start_command(caller, "call", callee, bridge):
                while command.process.is_running and not self._stop_event.wait(POLL_INTERVAL_S):
                    pass
                if not command.process.is_running:
                    command.record_exit()

    def _run_to_exit(self, phone: str, name: str, peer: str = "") -> None:
        if command := self._deployment.start_command(phone, name, peer):
            command.record_exit()

    def _run_lookups(self, generator: random.Random) -> None:
        while not self._stop_event.wait(generator.uniform(0, 0.15)):
            phone = generator.choice(self._phones)
            peer = choose_skewed(generator, [peer for peer in (ROAMER, *PHONES) if peer != phone])
            self._run_to_exit(phone, "lookup", peer)

    def _sample_handshakes(self, phones: list[str], generator: random.Random) -> None:
        while not self._stop_event.wait(STATUS_INTERVAL_S):
            self._run_to_exit(generator.choice(phones), "status")

    def _change_addresses(self, generator: random.Random) -> None:
        roamer = self._deployment.phones[ROAMER]
        assert roamer.wifi.network is not None
        while not self._stop_event.wait(generator.uniform(0.3, 1.5)):
            roamer.wifi.attach(roamer.wifi.network, host_number=generator.randrange(10, 250))
            self._deployment.record_addresses(roamer)
