"""A backup from before a replacement of all servers cannot be restored.

The pool moves from s1-s3 to s4-s6, and the old servers are stopped, as documented. The backup
from before the move is restored.

Expected: `pool sync` "takes the pool's servers", and phones can be revoked.
"""

import pytest
from operator_support import create_pool, format_server_option

pytestmark = pytest.mark.xfail(reason="ops-10")


def check_restore(lab, removed_count):
    operator, old_servers = create_pool(lab)
    operator.check_command("fleet", "enroll", "alice")
    operator.create_backup()
    new_servers = [operator.create_server(name) for name in ("s4", "s5", "s6")]
    operator.check_command("pool", "add", "--no-wait", *map(format_server_option, new_servers))
    for server in new_servers:
        operator.deploy_server(server)
    operator.check_command("pool", "finish")
    operator.check_command("pool", "remove", *(s.name for s in old_servers[:removed_count]))
    for server in old_servers[:removed_count]:
        server.process.terminate()
    operator.restore_backup()

    synchronization = operator.run_command("pool", "sync")

    assert synchronization.exit_status == 0, synchronization.stderr
    operator.check_command("fleet", "revoke", "alice")


def test_restore_after_all_servers_were_replaced(lab):
    check_restore(lab, removed_count=3)
