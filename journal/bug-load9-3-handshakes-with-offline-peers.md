# Handshakes with offline peers silenced calls (load9-3, load9-5)

- **Found by:** an independent load test on real sockets
- **How it showed:** Each offline peer cost 15 kbit/s without end. 100 queued files silenced five emergency calls on 1 Mbit/s. When 24 members of a
  group lost power, the other eight had 0.42 of their frames on time on a tower of 2 Mbit/s.
- **Cause:** `HandshakeInitiator` sent an attempt every 450 ms straight to the sink, whatever waited for it and however often the peer had failed to answer.
- **Fix:** All attempts wait in one `HandshakePacer`; [handshake-pacing.md](handshake-pacing.md) has the design. A transfer or a group that retries
  only searches, with one attempt per 2 s and one lookup. The owner of a group tells the members when an absent one has answered.
- **Test:** `OfflinePeerTest`.
- **Cost:** A peer that returns during a search is reached up to 2 s later, and up to 10 s later if dozens are offline. The wait of up to 8 s between two searches remains.
