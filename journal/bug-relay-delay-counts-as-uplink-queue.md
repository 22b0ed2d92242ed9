# A relay's own delay counted as the speaker's uplink queue

- **Found by:** a design review of the call core, and reproduced in the simulator with paused servers.
- **Symptom:** With relays that paused for 20 to 40 ms four times a second, files beside calls kept a fifth of their rate, and calls left their direct paths.
- **Cause:** A flow report carried the time at which the relay processed the packet.
- **Fix:** It carries the kernel's timestamp. On an XDP socket, which has none, it carries the time of the read.
- **Wrong guess:** `Input::arrival_time` fixes it in the simulator, where it is exact. On a real server it is a lower bound that is up to 20 ms
  early (`ArrivalBound`), and would have added that much jitter to every uplink.
- **The same mistake elsewhere:** The probes of a group gave the link's monitor the processing time too. And one delayed report of a
  probe pair could mark a link thin; that now takes two pairs in a row.
- **Cost:** One control message for each datagram that a relay receives on a UDP socket. Not measured.
- **Test:** `HopTest.ReportsTheReceiveTimeAndNeitherItsBoundNorTheProcessingTime`.
