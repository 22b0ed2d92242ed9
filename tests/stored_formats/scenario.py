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
from lab.fleet import SERVER_PORT, Server
from lab.loopback import BINDING_ENVIRONMENT
from lab.sandbox import find_program
from lab.services import NameServer

FIXTURE_DIRECTORY = Path(__file__).resolve().parent / "fixtures"
# Transfer records hold absolute paths. /run is private to the lab, so these can be constant.
SOURCE_PATH = Path("/run/source.txt")
DELIVERED_PATH = Path("/run/delivered.txt")
QUEUED_PATH = Path("/run/queued.txt")
RECEIVE_DIRECTORY = Path("/run/received")
SOURCE_CONTENTS = "".join(f"{index:7}{'.' * 1016}\n" for index in range(3000))
STREAM_CONTENTS = "The north bridge is closed."
SLOW_LINK = LinkProfile(delay_ms=5, rate_mbit_s=4)


class Scenario:
    """Three servers and the phones alice and bob, and a second fleet whose only server has moved.

    `state` holds everything that they store.
    """

    def __init__(self, lab):
        self.lab = lab
        self.fleet = Fleet(lab)
        self.state = lab.output_directory
        self.alice, self.bob = (
            self._create_phone(name, self.fleet.directory) for name in ("alice", "bob")
        )
        moved_fleet = self.state / "moved-fleet"
        self.moved_server = Server(lab.sandbox, "moved", moved_fleet / "servers" / "moved")
        self.moved_server.add_link("eth0", lab.internet)
        self.erin = self._create_phone("erin", moved_fleet)
        self.unused_address = lab.add_host("unused", wired=lab.internet).wired.ipv4
        self.name_server = NameServer(lab)
        (self.state / "source.txt").write_text(SOURCE_CONTENTS)
        lab.sandbox.run_script(f"""
            cp '{self.state}/source.txt' {SOURCE_PATH}
            echo delivered > {DELIVERED_PATH}
            echo queued > {QUEUED_PATH}
            touch --date=@1000000000 {SOURCE_PATH} {DELIVERED_PATH} {QUEUED_PATH}""")

    def _create_phone(self, name, fleet_directory):
        phone = Phone(self.lab.sandbox, name, fleet_directory / "devices" / name)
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
        """Enrolls alice with an attribute, bob with a key of its own, and carol, then revoked."""
        self.fleet.run_command("enroll", "--emergency", "alice")
        self.fleet.run_command("enroll", "carol")
        self.fleet.run_command("revoke", "--no-publish", "carol")
        phone_directory = self.state / "phone"
        keygen = self.bob.run_process(
            find_program("roamlink"), "fleet", "keygen", "--state-dir", phone_directory, "--json"
        )
        self.fleet.run_command("enroll", "bob", "--public-key", keygen.events[0]["public_key"])
        shutil.copytree(phone_directory, self.bob.state_directory, dirs_exist_ok=True)

    def move_server(self):
        """Signs a map with an address that nothing serves, and lets erin find the right one."""
        fleet_option = f"--fleet-dir={self.state}/moved-fleet"
        self.name_server.serve({"moved.test": [self.unused_address]})
        for arguments in (
            ["init", f"--server=moved=moved.test:{SERVER_PORT}"],
            ["enroll", "--no-publish", "erin"],
        ):
            self.moved_server.run_process(
                find_program("roamlink"), "fleet", *arguments, fleet_option
            )
        self.name_server.serve({"moved.test": [self.moved_server.wired.ipv4]})
        self.register_at_moved_server()
        self.erin.process.terminate()
        self.moved_server.process.kill()
        self.name_server.stop()

    def register_at_moved_server(self):
        self.moved_server.start()
        self.erin.start()

    def run_stream_sender(self, *arguments):
        """Returns the size of the stream that erin has stored."""
        environment = BINDING_ENVIRONMENT | {"ROAMLINK_STATE_DIR": self.erin.state_directory}
        process = self.erin.run_process(
            "env",
            *(f"{name}={value}" for name, value in environment.items()),
            sys.executable,
            Path(__file__).with_name("stream_sender.py"),
            *arguments,
        )
        return process.events[-1]["size_bytes"]

    def interrupt_transfer(self):
        """Kills both phones when one file is delivered, and most of another is acknowledged."""
        self.alice.wifi.set_profile(SLOW_LINK)
        self.bob.start()
        self.alice.start()
        send = self.alice.start_transfer(self.bob, DELIVERED_PATH, SOURCE_PATH)
        send.wait_for_event("transfer_completed")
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
        self.move_server()
        self.run_stream_sender(STREAM_CONTENTS)
        self.enroll_devices()
        self.fleet.start_servers()
        self.interrupt_transfer()
        self.bob.start_command("send", "alice", QUEUED_PATH, "--timeout=1").wait_for_exit()
        expected = {
            "lookup": self.alice.run_command("lookup", "bob"),
            "devices": self.list_devices(),
        }
        for server in self.fleet.servers:
            server.process.kill()
        (self.state / "expected.json").write_text(json.dumps(expected))
        self.lab.sandbox.run_script(f"cp -r {RECEIVE_DIRECTORY} '{self.state}/inbox'")
        for reserve_path in self.state.glob("*/devices/*/transfers/reserve-*"):
            reserve_path.unlink()  # 2 MiB of random bytes, which nothing reads.
        with tarfile.open(path, "x:xz") as archive:
            for name in ("fleet", "moved-fleet", "inbox", "expected.json"):
                archive.add(self.state / name, name)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory, Lab(Path(directory)) as new_lab:
        Scenario(new_lab).create_fixture(FIXTURE_DIRECTORY / f"{sys.argv[1]}.tar.xz")
