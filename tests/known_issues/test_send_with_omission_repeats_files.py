"""A `send` that fails only for a symbolic link later delivers its other files a second time.

docs/cli.md counts such a link as a file that failed, after which the same command skips the
delivered files, however late it runs. In the control, the failure is a file above the size limit.
"""

import time

import pytest

from lab.process import wait_until

EXPIRY_S = 1


@pytest.mark.parametrize(
    "cause", [pytest.param("link", marks=pytest.mark.xfail(reason="clients10-4")), "size"]
)
def test_repeated_send_skips_the_delivered_file(alice, bob, tmp_path, cause):
    bob.start_receiver("--max-file-size=1000")
    sender = alice.start_up(f"--partial-expiry={EXPIRY_S / 3600}")
    photos = tmp_path / "photos"
    photos.mkdir()
    (photos / "a.jpg").write_bytes(b"photo")
    if cause == "link":
        (photos / "b.jpg").symlink_to("a.jpg")
    else:
        (photos / "b.jpg").write_bytes(bytes(2000))
    first_send = alice.run_command("send", "bob", photos, expected_status=1)
    assert "the same command sends only those" in first_send.read_stderr()
    wait_until(lambda: sender.get_events("transfer_completed"), "the delivery")

    time.sleep(3 * EXPIRY_S)
    (photos / "b.jpg").unlink()
    (photos / "b.jpg").write_bytes(b"photo")
    alice.run_command("send", "bob", photos)

    names = sorted(path.name for path in (bob.receive_directory / "photos").iterdir())
    assert names == ["a.jpg", "b.jpg"]
