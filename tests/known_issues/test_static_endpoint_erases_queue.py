"""An Endpoint that is closed during `exit`, as a global one is, keeps the stored transfers."""

import pytest
from clients_support import compile_program


@pytest.mark.parametrize("mode", ["destructor", "close"])
def test_synced_files_stay_queued(alice, bob, tmp_path, mode):
    program = compile_program("static_endpoint", tmp_path)
    bob.start_up().terminate()
    names = ["first.jpg", "second.jpg"]
    for name, run_mode in zip(names, ["close", mode], strict=True):
        (tmp_path / name).write_bytes(b"photo")
        alice.start_application(program, run_mode, tmp_path / name).wait_for_success()

    assert [transfer["name"] for transfer in alice.get_status()["transfers"]] == names
