"""A global object that uses its Endpoint during `exit` crashes in freed thread-local objects.

`exit` destroys the main thread's cipher contexts and path snapshots before any global.
"""

import pytest
from clients_support import compile_program


@pytest.mark.parametrize(
    "mode", [pytest.param("exit", marks=pytest.mark.xfail(reason="clients10-3")), "destroy"]
)
def test_program_hangs_up_and_exits(alice, bob, tmp_path, mode):
    program = compile_program("static_call", tmp_path)
    callee = bob.start_up()
    caller = alice.start_application(program, mode)

    assert caller.wait_for_exit() == 0
    assert callee.wait_for_event("call_closed")["reason"] == "peer_close"
