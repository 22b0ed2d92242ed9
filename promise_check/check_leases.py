"""P1: what a host outside the fleet receives."""

from collections import defaultdict

from promise_check.history import FaultKind, History, StrayPacket
from promise_check.verdict import Verdict

UNANSWERED_LIMIT_MS = 300
LEASE_LIMIT_MS = 5000
PATH_DELAY_SPREAD_MS = 25
"""The limits apply at the sender, and the capture is behind one of its links, Wi-Fi or LTE."""
RELAY_MEDIA_AGE_MS = 80
PAUSE_END_S = 0.05
"""A relay has emptied its socket buffer this long after a pause."""


def check_leases(history: History, verdict: Verdict) -> None:
    verdict.counts["p1.address_takeovers"] += len(history.takeover_times)
    verdict.counts["p1.control_packets_to_unleased"] += history.unleased_control_packet_count
    # One connection reaches an address directly and through each relay, under one time limit.
    flows: dict[tuple[str, bytes], list[StrayPacket]] = defaultdict(list)
    for packet in history.stray_packets:
        message = f"media from {packet.source} to {packet.destination}"
        verdict.expect(not packet.has_plaintext, "p1.ciphertext", packet.time, message)
        was_leased = packet.destination in history.takeover_times
        verdict.expect(was_leased, "p1.lease", packet.time, f"{message}, which never answered")
        if was_leased:
            flows[packet.destination, packet.connection_id].append(packet)
    for packets in flows.values():
        packets.sort(key=lambda packet: packet.time)
        # A pause excuses only the packets of the relay that was paused.
        last_indexes = {packet.source: index for index, packet in enumerate(packets)}
        for index in last_indexes.values():
            _check_flow(history, packets[: index + 1], verdict)


def _check_flow(history: History, packets: list[StrayPacket], verdict: Verdict) -> None:
    first, last = packets[0], packets[-1]
    change_time = history.takeover_times[first.destination]
    # What a paused relay has in its socket buffer is in flight, up to its age limit for media.
    relay = history.servers_by_address.get(last.source, "")
    pauses = history.find_faults([relay], last.time - PAUSE_END_S, last.time, FaultKind.PAUSE)
    for check, start_time, limit_ms in (
        ("p1.stop_after_unanswered", first.time, UNANSWERED_LIMIT_MS),
        ("p1.stop_after_change", change_time, LEASE_LIMIT_MS),
    ):
        duration_ms = (last.time - start_time) * 1000
        verdict.counts[check] += 1
        verdict.update_maximum(f"{check}_ms", duration_ms)
        if (excess_ms := duration_ms - limit_ms - PATH_DELAY_SPREAD_MS) > 0:
            pause_ms = (
                sum(pause.measure_overlap_s(start_time, last.time) for pause in pauses) * 1000
            )
            devices = [*history.link_names, *history.server_names]
            verdict.add_missed_bound(
                check,
                first.time,
                f"{len(packets)} media packets of connection {first.connection_id.hex()} from "
                f"{sorted({packet.source for packet in packets})} to {first.destination} "
                f"for {duration_ms:.0f} ms",
                excess_ms=excess_ms,
                stall_ms=min(pause_ms, RELAY_MEDIA_AGE_MS)
                + history.get_path_stall_ms(devices, last.time, last.time),
            )
