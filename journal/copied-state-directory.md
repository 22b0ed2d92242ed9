# Inspecting commands on a copied state directory

## Problem

A binding's id follows from the device and the link id, so `status`, `lookup` and `doctor` on a copy took the online phone's
bindings. Beside them, a relayed call had gaps of 6.2 and 6.5 s. The code showed four more ways to harm the phone: the copy could
answer and decline its calls, reset its connections, withdraw its certificate at the relays, and reclaim its record after a later start of the phone.

## Options

| Option | Result |
|---|---|
| No bindings | `doctor` measures loss and MTU through them. |
| A flag with which the relay refuses to displace a binding | `doctor` would fail for 60 s after a crash of `up`, which is when it is run. |
| Another device id at the relay | Peers address a binding by the device's id, so `doctor PEER` would lack its relay paths. |
| The highest link ids instead of the lowest | Chosen. It needs no change of the wire or the relay. The gaps were 0 ms. |

Such an Endpoint also ignores initiations from peers that it has not contacted, sends no stateless reset, withdraws only a
certificate that a relay asked it for, and checks the record again when its update is superseded.

A peer keeps one connection per device, so the handshake of `doctor PEER` or `cancel` ended the phone's calls with that peer. The copy now marks its
initiation, and a peer ignores it while it has a call with another instance of the device on a confirmed path. Only the peer can tell a copy from a restart
after a crash: there the path is no longer confirmed. Transfers are not protected, since they resume by themselves. A second connection per device was rejected, because every table of a peer is keyed by device.

## Limits

The ids collide if the phone and the copy have more than 13 links together. A peer without a call with the phone serves the copy
until its command ends. One with a call looks unreachable to the copy.
