"""The cases of the peak suite, and the targets of each."""

from typing import NamedTuple

from bench.sim.peak_table import (
    CONTINUITY_ROWS,
    REATTACH_ROW,
    REFERENCE_ROWS,
    SETUP_ROW,
    Row,
    list_gap_rows,
)
from bench.sim.simulator_runs import Summary

POOL_OUTAGE_MS = 1000
VIOLATION_GROUP_ROWS = (
    *(Row("violation_groups", group, "<= 0") for group in ("safety", "continuity", "other")),
    Row("counts", "frames_past_deadline"),
)


class Case(NamedTuple):
    rows: tuple[Row, ...]
    quick_scale: float | None = None
    """If set, the case is no peak: it ignores `--scale`, and has this scale with `--quick`."""
    is_slow: bool = False

    def get_rows(self) -> tuple[Row, ...]:
        return (*self.rows, *VIOLATION_GROUP_ROWS)

    def select_scale(self, peak_scale: float, *, is_quick: bool) -> float:
        if self.quick_scale is None:
            return peak_scale
        return self.quick_scale if is_quick else 1


def group_violations(summary: Summary) -> dict[str, int]:
    """`continuity` is P2's 300 ms. A check that is not named here counts as `safety`."""
    by_check = summary["violations_by_check"]
    continuity_count = by_check.get("slow_resume", 0) + by_check.get("impaired_audio", 0)
    other_count = by_check.get("unexplained_loss", 0) + summary["violations"]["liveness"]
    safety_count = sum(by_check.values()) - continuity_count - other_count
    return {"safety": safety_count, "continuity": continuity_count, "other": other_count}


def list_audio_rows(p99_ms: int, max_ms: int | None, on_time_ratio: float) -> tuple[Row, ...]:
    return (*list_gap_rows(p99_ms, max_ms), Row("on_time_ratio", "", f">= {on_time_ratio}"))


RECOVERY_ROWS = (REATTACH_ROW, SETUP_ROW)
RELAY_ROWS = (
    Row("relayed_frame_share_steady"),
    Row("relayed_frame_share"),
    Row("pool_relay_cores"),
    Row("pool_relay_mbit_s"),
)
REFUSAL_ROWS = (
    Row("counts", "refused_talkspurts"),
    Row("on_time_ratio_refused", is_lower_worse=True),
    Row("audio_gap_refused_ms", "p99"),
    Row("audio_gap_admitted_ms", "p99"),
)
COST_ROWS = (
    *RELAY_ROWS,
    Row("phone_cores", "max"),
    Row("memory_bytes_per_connection", "", "<= 10000"),
)
HARD_CASE_ROWS = list_audio_rows(100, 300, 0.987)
MANY_PAIRS_ROWS = (
    *list_audio_rows(140, None, 0.98),
    Row("check_bits_per_s", "", "<= 200"),
    SETUP_ROW,
)
HARD_NETWORK_ROWS = list_audio_rows(200, None, 0.98)
# A server's fault also reaches streams whose links did not fail.
HARD_POOL_ROWS = (
    *list_audio_rows(140, None, 0.98),
    *RECOVERY_ROWS,
    Row("audio_gap_not_hit_ms", "p99"),
    *RELAY_ROWS,
)
DISPATCHER_CASE = Case(
    (
        Row("reattach_ms", "max", "<= 300"),
        Row("counts", "closed_call_ends", "<= 0"),
        Row("phone_cores", "max"),
        Row("counts", "phone_socket_drops"),
    ),
    quick_scale=0.1,
    is_slow=True,
)


def list_overload_rows(on_time_ratio: float) -> tuple[Row, ...]:
    return (
        Row("on_time_ratio_emergency", "", ">= 0.97"),
        Row("on_time_ratio", "", f">= {on_time_ratio}"),
        *REFUSAL_ROWS,
        Row("full_link_voice_share", "min", is_lower_worse=True),
        Row("usable_stream_ratio_full_link", is_lower_worse=True),
    )


# By the name of the file in scenarios/. A case lacks the rows of reattachment or setup if none of
# its phones reattaches or no call starts.
CASES = {
    "peak_tower_failure": Case((*REFERENCE_ROWS, *COST_ROWS)),
    "peak_wifi_failure": Case((*HARD_CASE_ROWS, SETUP_ROW)),
    "peak_all_talking": Case(
        (*(row for row in HARD_CASE_ROWS if row.metric != "audio_gap_starting_ms"), *RECOVERY_ROWS),
        is_slow=True,
    ),
    "peak_36_pairs": Case(MANY_PAIRS_ROWS),
    "peak_36_pairs_loaded": Case(MANY_PAIRS_ROWS),
    "peak_nat_rebind": Case((*HARD_NETWORK_ROWS, *RECOVERY_ROWS)),
    "peak_asymmetric": Case((*HARD_NETWORK_ROWS, *RECOVERY_ROWS)),
    "peak_crew_gateway": Case((*HARD_NETWORK_ROWS, SETUP_ROW)),
    "peak_elastic": Case(
        (
            *CONTINUITY_ROWS,
            Row("mean_frame_size", "", ">= 60"),
            Row("mean_frame_size_steady", "", ">= 72"),
            *RECOVERY_ROWS,
            *REFUSAL_ROWS,
            *COST_ROWS,
        )
    ),
    "peak_crew_channel": Case((*HARD_CASE_ROWS, *RECOVERY_ROWS, *RELAY_ROWS)),
    "peak_instant": Case((*HARD_CASE_ROWS, *RECOVERY_ROWS)),
    "peak_small_cells": Case((*HARD_CASE_ROWS, *RECOVERY_ROWS)),
    "peak_half_capacity": Case(
        (
            *list_audio_rows(160, None, 0.98),
            Row("impaired_span_talking_ms", "p99", "<= 500"),
            Row("mean_frame_size", "", ">= 36"),
            *RECOVERY_ROWS,
            *REFUSAL_ROWS,
        )
    ),
    "peak_two_party": Case((*HARD_CASE_ROWS, REATTACH_ROW)),
    "peak_tower_returns": Case((*HARD_CASE_ROWS, *RECOVERY_ROWS)),
    "peak_overload": Case(list_overload_rows(0.72)),
    "peak_overload_fixed": Case((*list_overload_rows(0.8), *RECOVERY_ROWS)),
    "peak_distant_relays": Case(HARD_POOL_ROWS),
    "peak_jitter": Case((*list_audio_rows(140, None, 0.98), *RECOVERY_ROWS)),
    "peak_jitter_20ms": Case(
        (Row("audio_gap_talking_ms", "p99"), Row("on_time_ratio", is_lower_worse=True))
    ),
    "peak_zone_pause": Case(HARD_POOL_ROWS),
    "peak_pool_restart": Case(
        (Row("audio_gap_any_class_ms", "max", f"<= {POOL_OUTAGE_MS + 500}"), *RECOVERY_ROWS)
    ),
    "peak_three_sites": Case(HARD_POOL_ROWS),
    "dispatcher_outage": DISPATCHER_CASE,
    "dispatcher_move": DISPATCHER_CASE,
    "elastic_wifi_failure": Case((Row("full_bitrate_ms", "max", "<= 1000"),), quick_scale=0.2),
}

# The cases and values of `shared_voice_load` in the plot.
SWEPT_CASES = ("peak_half_capacity", "peak_instant", "peak_small_cells")
SWEPT_LOADS = (0.4, 0.6, 0.8, 1.0, 1.2, 1.6, 2.0, 2.5)
