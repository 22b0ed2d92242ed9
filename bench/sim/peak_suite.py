"""The cases of the peak suite, and the targets of each."""

from bench.sim.peak_table import RECOVERY_ROWS, REFERENCE_ROWS, Row, list_gap_rows

HARD_CASE_ROWS = (*list_gap_rows(120, 300), Row("on_time_ratio", "", ">= 0.975"))
ELASTIC_ROWS = (
    *list_gap_rows(60, 300),
    Row("impaired_span_talking_ms", "p99", "<= 200"),
    Row("on_time_ratio", "", ">= 0.985"),
    Row("mean_frame_size", "", ">= 50"),
    Row("mean_frame_size_steady", "", ">= 76"),
    Row("air_byte_ratio", "", "<= 1.6"),
    Row("air_byte_ratio_steady", "", "<= 1.6"),
    *RECOVERY_ROWS,
)


def list_overload_rows(link_share: float, usable_ratio: float) -> tuple[Row, ...]:
    return (
        Row("on_time_ratio_emergency", "", ">= 0.97"),
        Row("full_link_voice_share", "min", f">= {link_share}"),
        Row("full_link_voice_share", "mean"),
        Row("usable_stream_ratio_full_link", "", f">= {usable_ratio}"),
        Row("counts", "refused_talkspurts"),
    )


# By the name of the file in scenarios/.
CASES: dict[str, tuple[Row, ...]] = {
    "peak_tower_failure": REFERENCE_ROWS,
    "peak_wifi_failure": list_gap_rows(140),
    "peak_all_talking": (Row("audio_gap_talking_ms", "p99", "<= 140"),),
    "peak_36_pairs": (*list_gap_rows(140), Row("check_bits_per_s", "", "<= 500")),
    "peak_36_pairs_loaded": (*list_gap_rows(140), Row("check_bits_per_s", "", "<= 500")),
    "peak_nat_rebind": (*list_gap_rows(200), Row("reattach_talking_ms", "p99")),
    "peak_asymmetric": list_gap_rows(200),
    "peak_elastic": ELASTIC_ROWS,
    "peak_crew_channel": ELASTIC_ROWS,
    "peak_instant": HARD_CASE_ROWS,
    "peak_small_cells": HARD_CASE_ROWS,
    "peak_half_capacity": (
        *list_gap_rows(200),
        Row("on_time_ratio", "", ">= 0.96"),
        Row("mean_frame_size", "", ">= 30"),
    ),
    "peak_two_party": HARD_CASE_ROWS,
    "peak_tower_returns": HARD_CASE_ROWS,
    "peak_overload": list_overload_rows(0.55, 0.3),
    "peak_overload_fixed": list_overload_rows(0.7, 0.5),
}

# The cases and values of `shared_voice_load` in the plot.
SWEPT_CASES = ("peak_half_capacity", "peak_instant", "peak_small_cells")
SWEPT_LOADS = (0.4, 0.6, 0.8, 1.0, 1.2, 1.6, 2.0, 2.5)
