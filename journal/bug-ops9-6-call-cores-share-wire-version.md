# ops9-6 and ops9-5: incompatible programs stated the same version

- **Found by:** An independent test of upgrades (a model).
- **Symptom:** Phones with different call cores could not call each other, and `pool status` counted both as version 4. `call --rtp-bridge` through an
  older `up` succeeded without a bridge.
- **Cause:** The cores differed only in a feature bit, which the census does not count. The control protocol gained a member and kept its version.
- **Fix:** Wire version 5, and control protocol version 3.
- **Cost:** A fleet upgrades its servers together, and then every phone.
- **Test:** `WireVectorsTest` pins the wire version. Both cases were repeated against the programs of the earlier releases.
