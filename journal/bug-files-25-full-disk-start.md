# files-25: a full disk kept `send` and `up` from starting

Found by the transfers tester (a model). They failed with "cannot listen on control.sock" on a full XFS or Btrfs disk.

**Cause.** `Daemon::start` required the control socket.

**Fix.** It warns and runs without it.

**Test.** `test_endpoint_runs_without_its_control_socket`.

**Cost.** Other commands cannot use that Endpoint.
