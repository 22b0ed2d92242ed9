"""Runs programs that use the JVM binding."""

from pathlib import Path

from lab.errors import LabError
from lab.fleet import Phone
from lab.node import Link
from lab.process import Process, wait_until
from lab.sandbox import BUILD_DIRECTORY
from lab.sound_server import SoundServer

BINDING_JAR = BUILD_DIRECTORY / "java" / "roamlink.jar"
PROGRAMS_JAR = BUILD_DIRECTORY / "java" / "programs.jar"
START_TIMEOUT_S = 60


def create_java_command(
    main_class: str,
    *,
    class_path: tuple[Path, ...] = (BINDING_JAR, PROGRAMS_JAR),
    library_directory: Path = BUILD_DIRECTORY / "lib" / "jni",
    checks_jni: bool = True,
) -> list[str]:
    return [
        "java",
        *(["-Xcheck:jni"] if checks_jni else []),
        "-XX:+UseSerialGC",
        "-XX:-UsePerfData",
        "-XX:+ErrorFileToStderr",
        f"-Djava.library.path={library_directory}",
        f"--class-path={':'.join(map(str, class_path))}",
        main_class,
    ]


def check_jni_warnings(process: Process) -> None:
    """Raise if -Xcheck:jni has reported a misuse that is not fatal."""
    output = process.stdout_path.read_text() if process.stdout_path.exists() else ""
    if "WARNING" in output or "Warning" in output:
        raise LabError(f"-Xcheck:jni reported a warning:\n{output}")


class JvmTelephone:
    """examples/jvm/NetworkHandover.java on a phone that routes each address over its own link."""

    def __init__(
        self, phone: Phone, sound_server: SoundServer, *, is_speaking: bool, checks_jni: bool = True
    ) -> None:
        """One that `is_speaking` records the room and is not heard; the other is the reverse."""
        sound_server.add_null_sink(phone.name)
        environment = sound_server.environment | {
            "PULSE_SOURCE": "microphone" if is_speaking else f"{phone.name}.monitor",
            "PULSE_SINK": phone.name if is_speaking else "speaker",
            "ROAMLINK_STATE_DIR": str(phone.state_directory),
        }
        self.phone = phone
        self.process = phone.start_process(
            "env",
            *(f"{name}={value}" for name, value in environment.items()),
            *create_java_command("NetworkHandover", checks_jni=checks_jni),
            clock_offset_s=phone.clock_offset_s,
        )
        for link in phone.links.values():
            self.report_available(link)
        self.wait_for_output("Registered")

    def report_available(self, link: Link) -> None:
        assert link.network is not None
        table = link.route_metric
        self.phone.run_script(f"""
            ip route replace default via {link.network.gateways[0]} dev {link.name} onlink \
                table {table}
            ip rule add from {link.ipv4} table {table}
        """)
        kind = "cellular" if link.name.startswith("lte") else "wifi"
        self._write_line(f"available {link.name} {kind} {link.ipv4}")

    def report_lost(self, link: Link) -> None:
        self._write_line(f"lost {link.name}")

    def start_call(self, peer: Phone) -> None:
        self._write_line(f"call {peer.name}")
        self.wait_for_output("CallConnected")

    def read_output(self) -> str:
        return self.process.stdout_path.read_text() if self.process.stdout_path.exists() else ""

    def wait_for_output(self, text: str) -> None:
        wait_until(
            lambda: text in self.read_output(), f"{text} at {self.phone.name}", START_TIMEOUT_S
        )

    def _write_line(self, line: str) -> None:
        self.process.write_stdin(f"{line}\n".encode())
