"""The lab in which a stored-format fixture is created and later opened.

    /usr/bin/python3 -m tests.stored_formats.scenario VERSION

creates fixtures/VERSION.tar.xz with the programs in build/. Add one with each release, and keep
the earlier ones unchanged. The private keys in a fixture belong to a fleet that exists only there.
"""

import json
import shutil
import sys
import tarfile
import tempfile
from pathlib import Path

from lab import Fleet, Lab, LinkProfile, Phone, wait_until
from lab.sandbox import find_program

FIXTURE_DIRECTORY = Path(__file__).resolve().parent / "fixtures"
# Transfer records hold absolute paths. /run is private to the lab, so these can be constant.
SOURCE_PATH = Path("/run/source.txt")
RECEIVE_DIRECTORY = Path("/run/received")
SOURCE_CONTENTS = "".join(f"{index:7}{'.' * 1016}\n" for index in range(3000))
SLOW_LINK = LinkProfile(delay_ms=5, rate_mbit_s=4)


class Scenario:
    """Three servers, and the phones alice and bob. `state` holds everything that they store."""

    def __init__(self, lab):
        self.lab = lab
        self.fleet = Fleet(lab)
        self.state = lab.output_directory
        self.alice, self.bob = (self._create_phone(name) for name in ("alice", "bob"))
        (self.state / "source.txt").write_text(SOURCE_CONTENTS)
        lab.sandbox.run_script(f"""
            cp '{self.state}/source.txt' {SOURCE_PATH}
            touch --date=@1000000000 {SOURCE_PATH}""")

    def _create_phone(self, name):
        phone = Phone(self.lab.sandbox, name, self.fleet.directory / "devices" / name)
        phone.add_link("wlan0", self.lab.add_wifi())
        phone.receive_directory = RECEIVE_DIRECTORY
        return phone

    def list_devices(self):
        return self.fleet.run_command("list", "--json").stdout_path.read_text()

    def restore_fixture(self, path):
        """Returns the values that the release that wrote the fixture reported."""
        shutil.rmtree(self.fleet.directory)
        with tarfile.open(path) as archive:
            archive.extractall(self.state)
        self.lab.sandbox.run_script(f"cp -r '{self.state}/inbox' {RECEIVE_DIRECTORY}")
        return json.loads((self.state / "expected.json").read_text())

    def enroll_devices(self):
        """Enrolls alice, bob with a key of its own, and carol, who is then revoked."""
        self.fleet.run_command("enroll", "alice", "carol")
        self.fleet.run_command("revoke", "carol")
        phone_directory = self.state / "phone"
        keygen = self.bob.run_process(
            find_program("roamlink"), "fleet", "keygen", "--state-dir", phone_directory, "--json"
        )
        self.fleet.run_command("enroll", "bob", "--public-key", keygen.events[0]["public_key"])
        shutil.copytree(phone_directory, self.bob.state_directory, dirs_exist_ok=True)

    def interrupt_transfer(self):
        """Kills both phones when most of a file is acknowledged."""
        self.alice.wifi.set_profile(SLOW_LINK)
        self.bob.start()
        self.alice.start()
        send = self.alice.start_transfer(self.bob, SOURCE_PATH)
        wait_until(
            lambda: any(
                event["acknowledged_bytes"] > len(SOURCE_CONTENTS) * 0.7
                for event in send.get_events("progress")
            ),
            "70% of the file",
        )
        for process in (self.alice.process, self.bob.process, send):
            process.kill()

    def create_fixture(self, path):
        self.enroll_devices()
        self.fleet.start_servers()
        self.interrupt_transfer()
        expected = {
            "lookup": self.alice.run_command("lookup", "bob"),
            "devices": self.list_devices(),
        }
        for server in self.fleet.servers:
            server.process.kill()
        (self.state / "expected.json").write_text(json.dumps(expected))
        self.lab.sandbox.run_script(f"cp -r {RECEIVE_DIRECTORY} '{self.state}/inbox'")
        with tarfile.open(path, "x:xz") as archive:
            for name in ("fleet", "inbox", "expected.json"):
                archive.add(self.state / name, name)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory, Lab(Path(directory)) as new_lab:
        Scenario(new_lab).create_fixture(FIXTURE_DIRECTORY / f"{sys.argv[1]}.tar.xz")
