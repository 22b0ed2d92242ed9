"""Shared code of the field_*.py cases: a sound server, a packet duplicator and small helpers."""

from lab import Nat


def add_relayed_phones(lab, fleet, *names):
    """Add phones behind symmetric NATs, so that a relay carries their calls."""
    return [fleet.add_phone(name, wifi=lab.add_wifi(Nat.SYMMETRIC)) for name in names]


def summarize_events(process, start_time=0):
    ignored = {"target_bitrate", "reception_report", "progress", "registered", "ready"}
    return [
        (round(event["lab_time"] - start_time, 1), event["event"], event.get("reason") or event.get("message"))  # noqa: E501
        for event in process.events
        if event["event"] not in ignored
    ]  # fmt: skip
