"""A queued file that fails while `up` stops is reported, or stays queued."""

import signal
import time

from files_support import write_random_file

FILE_COUNT = 500


def count_reported_or_queued(sender, up):
    transfers = [*sender.get_status()["transfers"], *up.get_events("transfer_failed")]
    return len({transfer["id"] for transfer in transfers})


def test_sigterm_loses_no_failure(alice, bob, tmp_path):
    bob.start_up().terminate()
    for index in range(FILE_COUNT):
        write_random_file(tmp_path / "photos" / str(index), 10)
    alice.run_command("send", "bob", tmp_path / "photos", "--timeout=1", expected_status=1)
    bob.start_receiver("--max-file-size=1")
    up = alice.start_command("up")
    up.wait_for_event("transfer_failed")
    assert up.terminate() == 0
    assert count_reported_or_queued(alice, up) == FILE_COUNT


def test_unacknowledged_hangup_loses_no_failure(alice, bob, tmp_path):
    carol = bob.pool.add_device("carol")
    receiver, caller = bob.start_receiver("--max-file-size=1"), carol.start_up()
    up = alice.start_up()
    carol.start_call("alice", "--silent")
    alice.run_command("send", "bob", write_random_file(tmp_path / "empty", 0))
    receiver.pause()
    caller.pause()
    photo = write_random_file(tmp_path / "photo", 10)
    alice.run_command("send", "bob", photo, "--timeout=0.3", expected_status=1)
    up.send_signal(signal.SIGTERM)
    time.sleep(0.3)  # `up` waits 1 s for carol's acknowledgement.
    receiver.resume()
    assert up.wait_for_exit() == 0
    assert count_reported_or_queued(alice, up) == 1
