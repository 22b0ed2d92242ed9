# Defaults of `up`, `send` and tunnels

An audit found three behaviors that only a note or a warning excused.

## Any member heard `up --udp-bridge` and `up --input`

| Option | Result |
|---|---|
| A usage error without `--allow-caller` | Chosen for `--input`, which has no other purpose than to be heard. For the bridge it would stop recorders and consoles that only listen. |
| Decline every call | A running command that does nothing |
| The bridge only receives | Chosen. It matches `--speaker`, which also answers the whole fleet. |

## `send DIRECTORY` omitted links and exited with 0

Following links would send files from outside the directory; the test links to the device's `identity`. Refusing the whole
directory would let one socket file hold back a map. An omitted entry is now a failed file: the others arrive, the status is 1, and the
repeated command makes no second copies.

## A VPN over a metered link carried files

9 to 14 MB of a 20 MB file crossed a metered LTE link beside a working mesh, because only the interface's name was matched.

| Option | Result |
|---|---|
| Ask the kernel for the tunnel's remote address | A TUN device has none |
| Every tunnel is metered while a metered interface is up | Rejected. If only a VPN over Wi-Fi reaches the peer, all paths would be metered, and LTE would carry the file too. |
| Read the routes | Chosen. A tunnel is metered if a metered interface has the best default route or a host route, which VPN clients add for their server. Without a default route in the main table, any metered interface with a gateway counts. |

The first version missed a VPN that a policy rule, a subnet route or a route without a next hop pins to LTE while the main table prefers Wi-Fi.
All three count now. Rules by source address or interface do not: every multihomed host has them, so every tunnel would be metered, as in the
rejected option. A client that binds its socket to LTE leaves no trace in the routes and is not noticed; `--metered` can name its tunnel. A gateway
forwards no files over a tunnel while it has a cellular link, since its uplink of last resort is not worth that risk.
