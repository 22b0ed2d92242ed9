"""Without servers, a call to a 0.1.0 phone in the same Wi-Fi ends with `unsupported_version`.

Needs ROAMLINK_RELEASE_DIR.
"""

from operator_support import create_pool, get_release_directory, run_phone_command, select_build


def test_call_to_release_phone_without_servers_names_the_version(lab):
    release_build = get_release_directory() / "build"
    operator, servers = create_pool(lab, build_directory=release_build)
    operator.check_command("fleet", "enroll", "alice", "bob")
    wifi = lab.add_wifi()
    alice, bob = (operator.deploy_phone(name, wifi=wifi) for name in ("alice", "bob"))
    select_build(bob, release_build)
    bob.start()
    for server in servers:
        server.process.kill()
    events = run_phone_command(alice, "call", "bob", "--silent", "--duration=1").events
    reason = next(event["reason"] for event in events if event["event"] == "call_closed")
    assert reason == "unsupported_version"
