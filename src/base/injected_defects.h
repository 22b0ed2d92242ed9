#pragma once

namespace roamlink {

/// Switches that disable a defence, to measure its gain or to test a checker. This header is not
/// installed, so only the simulator, the load generator and the tests can set them.
struct InjectedDefects {
  /// Checks every pair every 2.5 s with no budget, as ICE agents do. Finds a better path sooner,
  /// but floods shared links. For experiments only; see journal/check-budget.md.
  bool checks_all_pairs = false;
  /// Learns a peer's new addresses only from the registry. Saves announcements, but makes failover
  /// wait for the registration storm. For experiments only; see journal/defences.md.
  bool waits_for_registry = false;
  /// Sends media to every announced address without a challenge. Saves one round trip, but breaks
  /// the promise that media goes only to verified addresses. For testing checkers only; see
  /// journal/defences.md.
  bool skips_leases = false;
  /// Makes a handshake before every update and retries at a fixed interval. It gains nothing: turn
  /// it on only to reproduce a collapse of the pool. See journal/registry-overload.md.
  bool uses_naive_registry_client = false;
};

}  // namespace roamlink
