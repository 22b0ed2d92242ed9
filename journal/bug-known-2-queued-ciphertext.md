# Ciphertext in a queue reaches an address's new owner late (open)

- **Found by:** Listed in docs/promises.md, and shown on the real programs by the history tester (a model).
- **Symptom:** Behind a delay of 400 ms on one of the sender's links, stray packets span 420 to 540 ms.
- **Cause:** Packets stop leaving within 300 ms, but they arrive after the delay of their path. A copy over a faster
  link arrives first and starts the measured span.
- **Fix:** None is possible at the sender: a packet in flight cannot be recalled, and a delay that begins with the
  change of owner is not known before the first answer is overdue. With a delay of 1 s, a single packet that left before
  then breaks any bound on arrival times. The packets are ciphertext, which the new owner cannot decrypt.
- **Test:** `ConnectionLeaseTest` checks the bound on paths of equal delay.
- **Cost:** None measured.
- **Another case:** Fuzz seed 3207408 reports `stray_media`. A packet waits 662 ms in the sender's Wi-Fi queue and starts
  the span, while later ones are answered over LTE. The sender stops 263 ms after the first packet that LTE left unanswered.
