"""Calls and file transfers that survive network changes. See docs/bindings.md."""

from roamlink import events
from roamlink._native import MAX_FRAME_SIZE, RoamlinkError, Status
from roamlink.endpoint import Endpoint, Path, TransferStatus
from roamlink.sessions import Call, CallStats, Frame, GroupCall, Member, Transfer

__all__ = [
    "MAX_FRAME_SIZE",
    "Call",
    "CallStats",
    "Endpoint",
    "Frame",
    "GroupCall",
    "Member",
    "Path",
    "RoamlinkError",
    "Status",
    "Transfer",
    "TransferStatus",
    "events",
]
