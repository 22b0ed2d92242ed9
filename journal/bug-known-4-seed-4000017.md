# known-4: seed 4000017 (open)

- **Found by:** The simulator's random faults.
- **Symptom:** One stream loses 13 frames in 420 ms. With a81bf76, it lost 32 in 1,160 ms from the same instant.
- **Cause:** A mesh uplink and Wi-Fi fail, and the pool is partitioned, within 204 ms. The seed passes without any one of these
  three faults, and still fails without any one of its other three. Its packets were not traced.
- **Fix:** None for this seed.
- **Test:** Its line in `tests/sim/known_failures.txt`.
