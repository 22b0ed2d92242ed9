"""The writer or the reader of one stream after another, on the Python binding."""

import random
import secrets
from dataclasses import dataclass

import roamlink
from roamlink import events

from promise_check.application import create_parser, print_event
from promise_check.files import create_content
from promise_check.plan import STREAM_PHONES

STREAM_SIZES = (0, 1, 30_000, 400_000, 3_000_000)
MAX_CHUNK_SIZE = 100_000
IDLE_INTERVAL_S = 1


def _get_content(name: str) -> bytes:
    """A stream's name ends with its size."""
    return create_content(name.encode(), int(name.rpartition("-")[2]))


@dataclass
class _OutgoingStream:
    name: str
    written_bytes: int = 0


def _write_streams(endpoint: roamlink.Endpoint, generator: random.Random) -> None:
    """Each event is printed before the call that confirms it."""
    streams: dict[int, _OutgoingStream] = {}
    for status in endpoint.list_transfers():
        streams[status.transfer] = _OutgoingStream(status.name)
        if status.state != "completed":
            endpoint.open_stream(status.peer, status.name)
    while True:
        match endpoint.wait_event(IDLE_INTERVAL_S):
            case None if not streams:
                name = f"{secrets.token_hex(8)}-{generator.choice(STREAM_SIZES)}"
                streams[endpoint.open_stream(STREAM_PHONES[1], name).id] = _OutgoingStream(name)
            case events.Registered(version=version):
                print_event("registered", version=version)
            case events.TransferEvent(transfer=transfer_id) as event if transfer_id in streams:
                if _handle_writer_event(endpoint, streams[transfer_id], event, generator):
                    del streams[transfer_id]


def _handle_writer_event(
    endpoint: roamlink.Endpoint,
    stream: _OutgoingStream,
    event: events.TransferEvent,
    generator: random.Random,
) -> bool:
    """Return whether the stream has ended."""
    transfer, name = endpoint.get_transfer(event.transfer), stream.name
    match event:
        case events.StreamWritable(offset_bytes=stored_bytes):
            print_event("stream_stored", stream=name, offset=stored_bytes)
            offset = max(stream.written_bytes, stored_bytes)
            if data := _get_content(name)[offset : offset + generator.randint(1, MAX_CHUNK_SIZE)]:
                stream.written_bytes = offset + transfer.write_stream(offset, data)
            elif stored_bytes == offset:
                transfer.finish_stream()
        case (
            events.TransferStarted(offset_bytes=offset)
            | events.TransferProgress(acknowledged_bytes=offset)
        ):
            print_event("stream_acknowledged", stream=name, offset=offset)
        case events.TransferDataLost():
            print_event("stream_data_lost", stream=name)
        case events.TransferCompleted():
            print_event("stream_completed", stream=name)
            transfer.confirm()
            return True
        case events.TransferFailed(message=message):
            print_event("stream_failed", stream=name, message=message)
            return True
    return False


def _read_streams(endpoint: roamlink.Endpoint) -> None:
    """After a restart, each unconfirmed stream is read again from its start."""
    positions: dict[int, tuple[str, int]] = {}
    while True:
        match endpoint.wait_event():
            case events.Registered(version=version):
                print_event("registered", version=version)
            case events.IncomingStream(transfer=transfer_id, name=name):
                positions[transfer_id] = name, 0
                endpoint.get_transfer(transfer_id).read_stream(0, MAX_CHUNK_SIZE)
            case events.StreamData(transfer=transfer_id, data=data) as event:
                name, offset = positions[transfer_id]
                content, end = _get_content(name), offset + len(data)
                is_correct = (event.offset_bytes, data) == (offset, content[offset:end])
                is_correct &= not event.is_end or end == len(content)
                print_event("stream_read", stream=name, offset=offset, is_correct=is_correct)
                positions[transfer_id] = name, end
                if event.is_end:
                    print_event("stream_ended", stream=name, transfer=transfer_id)
                    endpoint.get_transfer(transfer_id).confirm()
                else:
                    endpoint.get_transfer(transfer_id).read_stream(end, MAX_CHUNK_SIZE)
            case events.TransferFailed(transfer=transfer_id, message=message):
                name, _ = positions.get(transfer_id, ("", 0))
                print_event("stream_failed", stream=name, message=message)


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("name", choices=STREAM_PHONES)
    arguments = parser.parse_args()
    with roamlink.Endpoint(arguments.state_directory, accepts_streams=True) as endpoint:
        print_event("ready")
        if arguments.name == STREAM_PHONES[0]:
            _write_streams(endpoint, random.Random(arguments.seed))
        else:
            _read_streams(endpoint)


if __name__ == "__main__":
    main()
