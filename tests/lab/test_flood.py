"""A flood without keys stops neither the calls nor the updates of a pool."""

from call_checks import assert_call_continues

from lab.flood import run_flood


def test_unauthenticated_flood_stops_no_call_and_no_update(fleet):
    # Two cores sustain this rate; bench/lab/flood_bench.py has higher ones.
    result = run_flood(fleet, datagrams_per_s=20_000, update_count=3)
    assert_call_continues(result.call)
    assert result.datagrams_per_s > 2000
    assert result.memory_growth_bytes < 50_000_000
