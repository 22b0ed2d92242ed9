"""A call between two JVM applications that are told of their networks."""

from lab.jvm import JvmTelephone, check_jni_warnings
from lab.process import wait_until
from lab.sound_server import SoundServer


def test_call_survives_the_loss_of_each_network(lab, fleet, tmp_path):
    sound_server = SoundServer(lab.add_host("sound"), tmp_path)
    alice = fleet.add_phone("alice", wifi=lab.add_wifi(), lte=lab.add_lte(), start=False)
    bob = fleet.add_phone("bob", lte=lab.add_lte(), start=False)
    caller = JvmTelephone(alice, sound_server, is_speaking=True)
    callee = JvmTelephone(bob, sound_server, is_speaking=False)
    caller.start_call(bob)

    def hears_clicks():
        sound_server.start_clicks(1)
        return any(sound_server.measure_delays_ms())

    def list_links():
        return {path["link"] for path in alice.get_peer_status(bob)["paths"]}

    wait_until(hears_clicks, "the clicks on both networks", 60)
    alice.wifi.set_down()
    caller.report_lost(alice.wifi)
    wait_until(lambda: list_links() == {"lte0"}, "the removal of the Wi-Fi link")
    wait_until(hears_clicks, "the clicks on LTE", 60)

    alice.wifi.attach(lab.add_wifi())
    caller.report_available(alice.wifi)
    alice.wait_for_path(bob, link="wlan0")
    alice.lte.fail()
    wait_until(hears_clicks, "the clicks on the new Wi-Fi", 60)

    assert alice.get_peer_status(bob)["handshake_count"] == 1
    assert "CallClosed" not in caller.read_output() + callee.read_output()
    for telephone in (caller, callee):
        telephone.process.close_stdin()
        telephone.process.wait_for_success()
        check_jni_warnings(telephone.process)
