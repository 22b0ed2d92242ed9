# operator-11: `doctor` found no server on a working link

Found by the operator tools tester (a model). It happened for up to 25 s after one server stopped or the NAT rebound.

**Cause.** Every probe went through the link's first binding, and nothing refreshed the bindings.

**Fix.** After 700 ms without a returned probe, `MtuProber` refreshes the bindings and takes the next relay. `doctor`
waits for a relay that answers before it counts losses.

**Test.** `test_doctor_finds_a_working_relay`.

**Cost.** `doctor` takes 0.5 s longer, and 3 s on a dead link.
