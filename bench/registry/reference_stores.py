"""The storm's 30,000 durable writes in 2 s against etcd and Redis, for their CPU time."""

import contextlib
import multiprocessing
import os
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from multiprocessing.synchronize import Barrier

import grpc
import psutil
import redis

from lab.loopback import find_free_ports
from lab.process import wait_until

UPDATE_COUNT = 30_000
STORM_DURATION_S = 2.0
VALUE_SIZE = 200
CLIENT_COUNT = 8
ETCD_TUNING = ("--heartbeat-interval=20", "--election-timeout=200", "--pre-vote")

Client = Callable[[int, int, Barrier], None]
"""Takes its index, the first port of the servers, and the barrier that starts the storm."""


def iterate_due_keys(client_index: int) -> Iterator[list[bytes]]:
    """Yields the client's keys in real time, in batches of those that have become due."""
    keys = [b"phone-%08d" % index for index in range(client_index, UPDATE_COUNT, CLIENT_COUNT)]
    start_time, sent_count = time.monotonic(), 0
    while sent_count < len(keys):
        due_count = int((time.monotonic() - start_time) / STORM_DURATION_S * len(keys))
        if batch := keys[sent_count:due_count]:
            sent_count += len(batch)
            yield batch
        else:
            time.sleep(0.0005)


def encode_put_request(key: bytes) -> bytes:
    """Returns an etcdserverpb.PutRequest. The value's length takes two bytes."""
    length = bytes([VALUE_SIZE & 0x7F | 0x80, VALUE_SIZE >> 7])
    return b"\x0a" + bytes([len(key)]) + key + b"\x12" + length + os.urandom(VALUE_SIZE)


def run_etcd_client(index: int, port: int, barrier: Barrier) -> None:
    channel = grpc.insecure_channel(
        f"127.0.0.1:{port + index % 3}", [("grpc.enable_http_proxy", 0)]
    )
    put = channel.unary_unary("/etcdserverpb.KV/Put")
    put(encode_put_request(b"ready"), wait_for_ready=True, timeout=60)
    barrier.wait()
    keys = (key for batch in iterate_due_keys(index) for key in batch)
    calls = {key: put.future(encode_put_request(key), timeout=30) for key in keys}
    while failed_keys := [key for key, call in calls.items() if call.exception()]:
        calls = {key: put.future(encode_put_request(key), timeout=30) for key in failed_keys}


def run_redis_client(index: int, port: int, barrier: Barrier) -> None:
    connection = redis.Redis("127.0.0.1", port)

    def has_replica() -> bool:
        with contextlib.suppress(redis.ConnectionError):
            return bool(connection.set("ready", index) and connection.wait(1, 100))
        return False

    wait_until(has_replica, "the Redis replica")
    barrier.wait()
    for batch in iterate_due_keys(index):
        pipeline = connection.pipeline(transaction=False)
        for key in batch:
            pipeline.set(key, os.urandom(VALUE_SIZE))
        pipeline.wait(1, 0)
        pipeline.execute()


@contextlib.contextmanager
def start_servers(commands: Sequence[Sequence[str]]) -> Iterator[list[psutil.Process]]:
    with contextlib.ExitStack() as stack:
        directory = stack.enter_context(tempfile.TemporaryDirectory())
        servers = []
        for command in commands:
            process = subprocess.Popen(
                command, cwd=directory, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
            )
            stack.enter_context(process)
            stack.callback(process.kill)
            servers.append(psutil.Process(process.pid))
        yield servers


def measure_storm(
    commands: Sequence[Sequence[str]], client: Client, port: int
) -> tuple[float, float]:
    """Returns the servers' CPU microseconds per update, and how many seconds the storm took."""
    with start_servers(commands) as servers:
        barrier = multiprocessing.Barrier(CLIENT_COUNT + 1, timeout=90)
        clients = [
            multiprocessing.Process(target=client, args=(index, port, barrier), daemon=True)
            for index in range(CLIENT_COUNT)
        ]
        for client_process in clients:
            client_process.start()
        barrier.wait()
        initial_cpu_s = sum(sum(server.cpu_times()[:2]) for server in servers)
        start_time = time.monotonic()
        for client_process in clients:
            client_process.join()
            if client_process.exitcode != 0:
                raise RuntimeError(f"a client exited with status {client_process.exitcode}")
        cpu_s = sum(sum(server.cpu_times()[:2]) for server in servers) - initial_cpu_s
        return cpu_s * 1e6 / UPDATE_COUNT, time.monotonic() - start_time


def measure_etcd(options: Sequence[str]) -> tuple[float, float]:
    port = find_free_ports(6)
    urls = [f"http://127.0.0.1:{port + offset}" for offset in range(6)]
    cluster = ",".join(f"node{index}={urls[3 + index]}" for index in range(3))
    commands = [
        [
            *("etcd", f"--name=node{index}", f"--initial-cluster={cluster}", *options),
            f"--listen-client-urls={urls[index]}",
            f"--advertise-client-urls={urls[index]}",
            f"--listen-peer-urls={urls[3 + index]}",
            f"--initial-advertise-peer-urls={urls[3 + index]}",
        ]
        for index in range(3)
    ]
    # Four cores for each node, as a server of the reference scenario has.
    return measure_storm(
        [["env", "GOMAXPROCS=4", *each] for each in commands], run_etcd_client, port
    )


def measure_redis() -> tuple[float, float]:
    port = find_free_ports(2)
    commands = [
        [
            *("redis-server", "--bind", "127.0.0.1", "--port", str(port + index), "--save", ""),
            *("--appendonly", "yes", "--appendfsync", "always", "--appenddirname", f"aof{index}"),
            *("--repl-diskless-sync-delay", "0"),
            *(("--replicaof", "127.0.0.1", str(port)) if index == 1 else ()),
        ]
        for index in range(2)
    ]
    return measure_storm(commands, run_redis_client, port)
