# core10-3: The former address of a gateway's client got ciphertext for over 300 ms

- **Found by:** An independent test of address takeovers behind crew gateways.
- **Symptom:** The new owner got voice for 351 to 470 ms: first through one gateway or the NAT, then through another gateway.
- **Cause:** The relay counted unanswered media per binding. A gateway link ends at an address of the listener that the relay does not
  see, and that can be the address behind another binding.
- **Fix:** If the listener has a gateway link, each link's unanswered media counts for its other links, by the rule of a handover: from no
  earlier than that link's last answer, and until it answers something sent 1 s after that media. A handover that suspends one link
  suspends them all. The idle standby is not asked for a proof on account of it, since a link in use always has media in flight.
- **Cost:** After a failover to or from a gateway, media pauses if the new link has not answered within 300 ms of the old one's failure.
- **Test:** `HopTest.GatewayLinkSharesTheUnansweredTimeOfTheOtherLinks`; `tests/known_issues/test_takeover_behind_gateway.py`.
