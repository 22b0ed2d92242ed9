"""Conditions of emulated links."""

from dataclasses import asdict, dataclass, replace


@dataclass(frozen=True)
class LinkProfile:
    """Conditions of one direction between a device and its network."""

    delay_ms: float = 0
    jitter_ms: float = 0
    """Upper bound of a uniform extra delay. It never reorders packets."""
    loss_ratio: float = 0
    loss_burst_ms: float = 0
    """Upper bound of a loss period; 0 for independent loss."""
    rate_mbit_s: float = 0
    """0 for no limit."""
    queue_ms: float = 300
    mtu: int = 1500
    """Larger IP packets are dropped without ICMP."""
    delivery_trace: str = ""
    """The path of a trace in the format of Mahimahi. It replaces `rate_mbit_s`."""
    delay_trace: str = ""
    """The path of a trace that adds to `delay_ms`, with one value for each 10 ms."""
    trace_start_time: float = 0
    """The time 0 of both traces, on the true clock. They repeat."""

    def __post_init__(self) -> None:
        for name, value in asdict(self).items():
            if not isinstance(value, str) and not value >= 0:
                raise ValueError(f"{name} must be at least 0, got {value}")
        if self.loss_ratio >= 1:
            raise ValueError(f"loss_ratio must be below 1, got {self.loss_ratio}")


UNSHAPED = LinkProfile()
WIRED = LinkProfile(delay_ms=1)
WIFI = LinkProfile(delay_ms=5, rate_mbit_s=20)
LTE = LinkProfile(delay_ms=25, rate_mbit_s=10)
MESH = LinkProfile(delay_ms=4, rate_mbit_s=5)
LOSSY_WIFI = replace(WIFI, jitter_ms=4, loss_ratio=0.01, loss_burst_ms=40)
LOSSY_LTE = replace(LTE, jitter_ms=4, loss_ratio=0.005, loss_burst_ms=40)
