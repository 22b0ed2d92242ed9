# A pause in one direction of an only link interrupts the other direction (open)

- **Found by:** a replay of public LTE traces in the lab.
- **Symptom:** On the AT&T trace, 0.802 of the frames are on time where 0.863 are possible. With the Verizon trace as a second link, it is 0.990 of 1.000.
- **Cause:** Feedback waits in the paused direction, so the lease of the working direction is suspended after 300 ms. In the simulated Verizon trace, a
  downlink pause of 1.5 s thus costs about 45 uplink frames. Of the 59 frames that are lost with both links in the simulator, 46 met a delay on the only
  link over which they were first sent.
- **Fix:** None was tried. The sender cannot tell the pause from an address that has changed owner, to which P1 forbids media after 300 ms.
- **Test:** `test_downlink_pause_does_not_interrupt_uplink_audio` in `tests/known_issues/test_pausing_cellular_link.py`.
