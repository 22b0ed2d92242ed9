# Hundreds of uploads silenced a dispatcher (load9-1)

- **Found by:** an independent load test on real sockets
- **How it showed:** While 300 phones uploaded a photo each over its 5 Mbit/s, a dispatcher received none of the frames of five emergency calls.
- **Cause:** Nothing bounded the sum of the senders. Their startups and minimum rates kept a queue, for which each then took the others for TCP.
- **Fix:** A receiver with calls admits a limited number of senders, and pauses the others; [sender-admission.md](sender-admission.md) has the design.
- **Test:** `DispatcherTest.UploadsOfManyPeersShareWhatVoiceLeaves`, `DispatcherTest.FirstCallsPauseTheUploadsThatFillTheLink`, `SenderAdmissionTest`.
- **Cost:** A new transfer message. On a full link, a large upload can be without progress for minutes: 1.25 s for each other sender.
  With more than four senders, the sum of their rates is lower; see the design's table.
