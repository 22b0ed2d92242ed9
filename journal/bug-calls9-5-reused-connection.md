# A new call on an idle connection sent media to an address's new owner

- **Found by:** an independent test of two-party calls.
- **Symptom:** A phone left its Wi-Fi between two calls. The address's new owner got up to 11 packets of the second call.
- **Cause:** The first session of an idle connection suspended all links of the peer, and the peer's answer over any one link lifted that for all.
- **Fix:** The suspension is a handover that only each link's own answer to each relay ends, and that lasts until older proofs have expired. It names all
  16 links, since a relay can have a binding that the candidates lack. A probe at the start of the session lets the primary's relay obtain its proofs before the first frame.
- **Cost:** One probe and one proof per link at the start of such a session. In its first 5 s, a change of relays waits one round trip for a proof.
- **Test:** `ReusedConnectionTest`.
