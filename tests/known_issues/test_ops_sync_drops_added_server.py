"""`pool sync` drops a server that the pool has, and then refuses to take it back.

Only s3 runs when alice is revoked; s3 stops, and the backup is restored. With s1 and s2
running, the operator adds s4 and revokes bob. s3 returns, and commands ask for `pool sync`.

Expected: it "takes the pool's servers, and the revocations of both sides".
"""

import pytest
from operator_support import create_pool, format_server_option

pytestmark = pytest.mark.xfail(reason="ops-16")


def check_sync_keeps_servers(lab, adds_server):
    operator, servers = create_pool(lab)
    operator.check_command("fleet", "enroll", "alice", "bob", "carol")
    operator.create_backup()
    for server in servers[:2]:
        server.process.terminate()
    operator.check_command("fleet", "revoke", "alice")
    servers[2].process.terminate()
    operator.restore_backup()
    for server in servers[:2]:
        server.start()
    if adds_server:
        new_server = operator.create_server("s4")
        operator.check_command("pool", "add", "--no-wait", format_server_option(new_server))
        operator.deploy_server(new_server)
    operator.check_command("fleet", "revoke", "bob")
    servers[2].start()

    results = [operator.run_command("pool", "sync") for _ in range(2)]

    assert results[-1].exit_status == 0, [result.stderr for result in results]
    assert ("s4" in operator.get_server_fields("state")) == adds_server
    operator.check_command("fleet", "revoke", "carol")


def test_sync_keeps_added_server(lab):
    check_sync_keeps_servers(lab, adds_server=True)
