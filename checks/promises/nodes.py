"""The processes, directories and APIs of firms, on their own or on a host."""

import glob
import http.client
import json
import mmap
import os
import random
import re
import shutil
import signal
import socket
import ssl
import subprocess
import time
from pathlib import Path
from typing import TYPE_CHECKING, Any

from common import HEAL_TIMEOUT_SECONDS, StallError, get_error_code, wait_until

if TYPE_CHECKING:
    from network import Network

# The indexes of Node.control, which preload.c reads.
ELAPSED_SECONDS, SYNC_DELAY_MICROSECONDS, IS_DISK_FULL, IS_SYNC_FAILING, CLOCK_ERROR_SECONDS = range(5)


class Node:
    """One `sinbrook run` process. It uses port (peers), port + 1 (API) and port + 2 (its proxy)."""

    def __init__(self, network: "Network", index: int) -> None:
        self.network, self.index, self.name = network, index, f"f{index}"
        self.port = network.base_port + 10 + 3 * index
        self.directory = os.path.join(network.directory, self.name)
        self.log_path = self.directory + ".log"
        self.address = f"127.0.0.1:{self.port + (2 if network.uses_proxy else 0)}"
        self.process: subprocess.Popen[bytes] | None = None
        self.token = self.key = self.phrase = self.snapshot = ""
        self.loss_count = 0
        with open(self.directory + ".control", "w+b") as file:
            file.truncate(40)
            self.control = memoryview(mmap.mmap(file.fileno(), 40)).cast("q")
        self.control[SYNC_DELAY_MICROSECONDS] = 2000
        self.environment = {
            **os.environ,
            "LD_PRELOAD": network.library_path,
            "PRELOAD_CONTROL": self.directory + ".control",
            "FIRM_INDEX": str(index),
            "TZ": "UTC",
        }

    def run_command(self, *arguments: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run(
            [self.network.program, *arguments, "--data-directory", self.directory],
            capture_output=True,
            text=True,
            timeout=200,
            stdin=subprocess.DEVNULL,
            check=False,
            env={**self.environment, "SINBROOK_RECOVERY_PHRASE": self.phrase},
        )

    def run_checked(self, *arguments: str) -> str:
        result = self.run_command(*arguments)
        if result.returncode:
            raise RuntimeError(f"{arguments} at {self.name}: exit status {result.returncode}: {result.stderr}")
        return result.stdout

    def read_token(self) -> None:
        with open(self.directory + "/config.toml") as file:
            self.token = re.findall(r'^api_token = "(.*)"', file.read(), re.MULTILINE)[0]

    def create_firm(self) -> None:
        self.run_checked(
            "init",
            "--name",
            self.name,
            "--currency",
            "EUR",
            "--api-address",
            f"127.0.0.1:{self.port + 1}",
            "--listen-address",
            f"127.0.0.1:{self.port}",
            "--advertised-address",
            self.address,
        )
        self.mark_files_synced()
        self.start_process()

    def start_process(self) -> None:
        assert not self.network.is_stopped
        self.read_token()
        environment = {
            **self.environment,
            **({"SYNCED_DIRECTORY": self.directory + ".synced"} if self.network.tracks_syncs else {}),
        }
        with open(self.log_path, "a") as log_file:
            self.process = subprocess.Popen(
                [self.network.program, "run", "--data-directory", self.directory],
                stdout=log_file,
                stderr=log_file,
                env=environment,
            )
        self.wait_for_api()

    def wait_for_api(self) -> None:
        if not wait_until(
            lambda: self.has_exited() or self.send_request("GET", "/v1/status")[0] == 200, HEAL_TIMEOUT_SECONDS, 0.05
        ):
            raise StallError(f"{self.name} did not serve its API within {HEAL_TIMEOUT_SECONDS} s")

    def has_exited(self) -> bool:
        return self.process is not None and self.process.poll() is not None

    def send_signal(self, signal_number: int) -> None:
        if self.process:
            self.process.send_signal(signal_number)

    def stop_process(self, signal_number: int = signal.SIGKILL) -> None:
        process, self.process = self.process, None
        if process:
            process.send_signal(signal_number)
            process.wait()

    def open_connection(self, timeout: float) -> http.client.HTTPConnection:
        return http.client.HTTPConnection("127.0.0.1", self.port + 1, timeout=timeout)

    def send_request(
        self, method: str, path: str, body: Any = None, timeout: float = 30, token: str = ""
    ) -> tuple[int, Any]:
        """Return the HTTP status and the decoded body. The status is 0 after a transport error."""
        connection = None
        try:
            connection = self.open_connection(timeout)
            payload = body if body is None or isinstance(body, bytes) else json.dumps(body)
            connection.request(method, path, payload, {"Authorization": "Bearer " + (token or self.token)})
            response = connection.getresponse()
            content = response.read()
            if "json" in response.getheader("Content-Type", ""):
                return response.status, json.loads(content)
            return response.status, {
                "text": content.decode(),
                "export_number": response.getheader("Sinbrook-Export-Number"),
            }
        except (OSError, http.client.HTTPException) as error:
            return 0, {"transport_error": repr(error)}
        finally:
            if connection:
                connection.close()

    def retry_request(self, method: str, path: str, body: Any = None) -> tuple[int, Any]:
        """Repeat the request after a transport error, 401 (a new token) or 5xx."""
        deadline = time.monotonic() + HEAL_TIMEOUT_SECONDS
        while True:
            status, answer = self.send_request(method, path, body)
            if 0 < status < 500 and status != 401 and get_error_code(status, answer) != "catching_up":
                return status, answer
            if time.monotonic() > deadline:
                raise StallError(f"{method} {path} at {self.name}: {status} {answer} after {HEAL_TIMEOUT_SECONDS} s")
            time.sleep(0.3)

    def call_api(self, method: str, path: str, body: Any = None) -> Any:
        status, answer = self.retry_request(method, path, body)
        if status >= 300:
            raise RuntimeError(f"{method} {path} at {self.name}: expected 2xx, got {status} {answer}")
        return answer

    def list_items(self, path: str) -> list[Any]:
        items, cursor = [], ""
        while True:
            page = self.call_api(
                "GET", f"{path}{'&' if '?' in path else '?'}limit=1000" + (f"&cursor={cursor}" if cursor else "")
            )
            items += page["items"]
            if not (cursor := page["next_cursor"]):
                return items

    def store_record(self) -> bool:
        """Return whether two holders have everything. The request times out before the node would answer without that."""
        status, recovery = self.send_request("POST", "/v1/recovery/store", timeout=30)
        return status == 200 and sum(holder["current"] for holder in recovery["holders"]) >= 2

    def describe_stall(self) -> str:
        outbox = [
            (item["peer_name"], item["kind"], item["number"], item["reason"])
            for item in self.list_items("/v1/outbox")[:3]
        ]
        links = [
            (item["peer_name"], item["connection"]["cause"], item["violation"])
            for item in self.list_items("/v1/trustlines")
            if not item["synced"]
        ]
        return f"{self.name} is {self.call_api('GET', '/v1/recovery')['state']}, outbox {outbox}, unsynced {links}"

    def list_open_lifts(self) -> set[str]:
        return {item["lift_id"] for item in self.list_items("/v1/reservations")}

    def list_files(self) -> list[os.DirEntry[str]]:
        return [entry for entry in os.scandir(self.directory) if entry.is_file()]

    def mark_files_synced(self) -> None:
        synced_directory = self.directory + ".synced"
        shutil.rmtree(synced_directory, ignore_errors=True)
        os.mkdir(synced_directory)
        for entry in self.list_files() if self.network.tracks_syncs else []:
            shutil.copyfile(entry.path, f"{synced_directory}/{entry.inode()}")
            os.link(entry.path, f"{synced_directory}/{entry.inode()}.link")

    def drop_unsynced_writes(self, survival_probability: float, generator: random.Random) -> None:
        for entry in self.list_files() if self.network.tracks_syncs else []:
            synced_path = f"{self.directory}.synced/{entry.inode()}"
            content = bytearray(Path(synced_path).read_bytes() if os.path.exists(synced_path) else b"")
            current = Path(entry.path).read_bytes()
            for offset in range(0, len(current), 4096):
                block = current[offset : offset + 4096]
                if content[offset : offset + 4096] != block and generator.random() < survival_probability:
                    content.extend(bytes(max(0, offset - len(content))))
                    content[offset : offset + len(block)] = block
            with open(entry.path, "wb") as file:
                file.write(content)
        self.mark_files_synced()

    def save_snapshot(self) -> None:
        """Write a backup and a copy of the directory, for later disk faults."""
        self.snapshot = self.directory + ".snapshot"
        shutil.rmtree(self.snapshot, ignore_errors=True)
        os.mkdir(self.snapshot)
        self.write_backup()
        self.send_signal(signal.SIGSTOP)
        time.sleep(0.2)
        os.mkdir(self.snapshot + "/directory")
        for entry in self.list_files():
            shutil.copy(entry.path, self.snapshot + "/directory")
        self.send_signal(signal.SIGCONT)

    def replace_key(self) -> None:
        request = {"replaced_key": self.call_api("GET", "/v1/key")["signing_key"]}
        self.phrase = self.call_api("POST", "/v1/key/replace", request)["recovery_phrase"]
        self.snapshot = ""
        self.read_token()

    def write_backup(self) -> None:
        self.run_checked("backup", f"{self.snapshot}/{self.name}.backup")

    def replace_disk(self, fault: str, generator: random.Random) -> None:
        for path in glob.glob(self.directory + "/ledger.sqlite*"):
            os.remove(path)
        if fault in ("old_directory", "backup", "phrase"):
            shutil.rmtree(self.directory)
        if fault == "old_ledger":
            for path in glob.glob(self.snapshot + "/directory/ledger.sqlite*"):
                shutil.copy(path, self.directory)
        elif fault == "old_directory":
            shutil.copytree(self.snapshot + "/directory", self.directory)
            os.chmod(self.directory, 0o700)
        elif fault == "backup":
            self.run_checked("restore", f"{self.snapshot}/{self.name}.backup")
        elif fault == "phrase":
            errors = []

            def try_recovery() -> bool:
                partner = self.network.nodes[generator.choice(self.network.peers[self.index])]
                result = self.run_command("recover", "--partner", partner.address)
                errors.append(result.stderr)
                self.network.counts[
                    f"recover exit status {result.returncode} {re.sub(r'[0-9]+', '', result.stderr)[:90] if result.returncode else ''}"
                ] += 1
                return result.returncode == 0

            if not wait_until(try_recovery, HEAL_TIMEOUT_SECONDS, 1):
                raise StallError(f"`recover` of {self.name} failed for {HEAL_TIMEOUT_SECONDS} s: {errors[-1]}")
        self.mark_files_synced()


class HostedNode(Node):
    """A firm of the network's `sinbrook host`. Clients reach it over the host's HTTPS port."""

    def __init__(self, network: "Network", index: int) -> None:
        super().__init__(network, index)
        self.directory = f"{network.directory}/host/firms/{self.name}"
        self.tls_context = ssl.create_default_context(cafile=f"{network.directory}/host/self-signed.pem")

    def create_firm(self) -> None:
        self.network.run_host_command("add", self.name, "--currency", "EUR")
        self.read_token()
        self.wait_for_api()
        self.address = f"{self.call_api('GET', '/v1/status')['public_key']}@127.0.0.1:{self.network.base_port + 2}"

    def open_connection(self, timeout: float) -> http.client.HTTPConnection:
        host_name, port = f"{self.name}.sinbrook.localhost", self.network.base_port + 1
        connection = http.client.HTTPConnection(host_name, port, timeout=timeout)
        connection.sock = self.tls_context.wrap_socket(
            socket.create_connection(("127.0.0.1", port), timeout), server_hostname=host_name
        )
        return connection

    def send_signal(self, signal_number: int) -> None:
        """Signal the child of this run's host process that serves this firm's directory."""
        host_process = self.network.host_process
        for path in glob.glob(f"/proc/{host_process.pid}/task/*/children") if host_process else []:
            try:
                for process_id in Path(path).read_text().split():
                    command_line = Path(f"/proc/{process_id}/cmdline").read_text().split("\0")
                    if any(argument.endswith(f"firms/{self.name}") for argument in command_line):
                        os.kill(int(process_id), signal_number)
                        self.network.counts["signals to hosted firms"] += 1
            except OSError:
                pass

    def stop_process(self, signal_number: int = signal.SIGKILL) -> None:
        self.send_signal(signal_number)

    def start_process(self) -> None:
        self.read_token()
        self.wait_for_api()

    def mark_files_synced(self) -> None:
        """Hosted firms run without the preloaded library."""

    def replace_key(self) -> None:
        path = f"{self.network.directory}/{next(self.network.numbers)}.export"
        self.network.run_host_command("export", self.name, path)
        self.network.run_host_command("import", path, "--id", self.name, phrase=self.phrase)
        self.snapshot = ""
        self.start_process()
        self.phrase = self.call_api("POST", "/v1/recovery/phrase")["recovery_phrase"]

    def write_backup(self) -> None:
        self.network.run_host_command("backup", self.name, "--output-directory", self.snapshot)

    def replace_disk(self, fault: str, generator: random.Random) -> None:
        self.network.run_host_command("stop", self.name)
        if fault in ("backup", "phrase"):
            shutil.rmtree(self.directory)
            self.network.run_host_command("import", f"{self.snapshot}/{self.name}.backup")
        else:
            super().replace_disk("old_ledger" if fault == "old_directory" else fault, generator)
            self.network.run_host_command("start", self.name)
