"""A global object may use its Endpoint during `exit`.

`exit` destroys the main thread's thread-local objects before any global.
"""

import pytest
from clients_support import compile_program


@pytest.mark.parametrize("mode", ["exit", "destroy"])
def test_program_hangs_up_and_exits(alice, bob, tmp_path, mode):
    program = compile_program("static_call", tmp_path)
    callee = bob.start_up()
    caller = alice.start_application(program, mode)

    assert caller.wait_for_exit() == 0
    assert callee.wait_for_event("call_closed")["reason"] == "peer_close"
