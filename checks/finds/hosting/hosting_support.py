"""Starts `sinbrook host` processes, and sends HTTPS requests to their firms."""

import glob
import http.client
import json
import os
import re
import shutil
import signal
import socket
import ssl
import subprocess

import driver
from driver import wait_until

DOMAIN = "host.test"
PASSWORD = "rye and barley 12"


class Client:
    """The JSON API of one node, as the caller with one bearer token."""

    def __init__(self, open_connection, token):
        self.open_connection, self.token = open_connection, token

    def with_token(self, token):
        return Client(self.open_connection, token)

    def send_request(self, method, path, body=None, timeout=30):
        """Return (HTTP status, JSON body or bytes). The status is 0 after a transport error."""
        connection = None
        try:
            connection = self.open_connection(timeout)
            payload = body if body is None or isinstance(body, bytes) else json.dumps(body)
            connection.request(method, path, payload, {"Authorization": "Bearer " + self.token} if self.token else {})
            response = connection.getresponse()
            content = response.read()
            return response.status, json.loads(content) if content and "json" in response.getheader(
                "Content-Type", ""
            ) else content
        except (OSError, http.client.HTTPException) as error:
            return 0, {"transport_error": repr(error)}
        finally:
            if connection:
                connection.close()

    def require_json(self, method, path, body=None):
        status, result = self.send_request(method, path, body)
        assert 200 <= status < 300, f"{method} {path}: expected 2xx, got {status} {result}"
        return result

    def get_json(self, path):
        return self.require_json("GET", path)

    def list_items(self, path):
        items, cursor = [], None
        while True:
            page = self.get_json(
                f"{path}{'&' if '?' in path else '?'}limit=1000" + (f"&cursor={cursor}" if cursor else "")
            )
            items += page["items"]
            if not (cursor := page["next_cursor"]):
                return items

    def add_token_login(self, name, role):
        return self.with_token(
            self.require_json("POST", "/v1/logins", {"name": name, "role": role, "kind": "token"})["secret"]
        )


def get_node_client(node):
    """Return the owner's client of a driver.Node."""
    return Client(lambda timeout: http.client.HTTPConnection("127.0.0.1", node.port + 1, timeout=timeout), node.token)


class Host:
    """One host directory and its process. It uses port_count ports from network."""

    def __init__(self, network, name, port_count=40, port=None):
        self.root_directory, self.directory = network.directory, os.path.join(network.directory, name)
        self.port, self.process, self.binary = port or network.allocate_ports(port_count), None, driver.BINARY
        self.environment = dict(os.environ)
        addresses = [f"127.0.0.1:{self.port + offset}" for offset in range(3)]
        self.phrase = self.run_json(
            "init",
            "--domain",
            DOMAIN,
            "--https-address",
            addresses[0],
            "--listen-address",
            addresses[1],
            "--first-api-address",
            addresses[2],
        )["recovery_phrase"]
        network.owned_nodes.append(self)

    def build_command(self, *arguments):
        return [self.binary, "host", *arguments, "--host-directory", self.directory]

    def run_command(self, *arguments, phrase=None):
        environment = {**self.environment, **({"SINBROOK_RECOVERY_PHRASE": phrase} if phrase else {})}
        return subprocess.run(
            self.build_command(*arguments),
            capture_output=True,
            text=True,
            timeout=200,
            stdin=subprocess.DEVNULL,
            env=environment,
            cwd=self.root_directory,
            check=False,
        )

    def run_json(self, *arguments, phrase=None):
        result = self.run_command(*arguments, "--json", phrase=phrase)
        assert result.returncode == 0, f"host {arguments}: {result.stderr}"
        return json.loads(result.stdout)

    def start_process(self):
        start_count = self.read_log().count("the host is running")
        with open(self.directory + ".log", "a") as log_file:
            self.process = subprocess.Popen(
                self.build_command("run"), stdout=log_file, stderr=log_file, env=self.environment
            )
        assert wait_until(lambda: self.read_log().count("the host is running") > start_count, 60), (
            "the host did not start within 60 s"
        )

    def stop_process(self, signal_number=signal.SIGTERM):
        process, self.process = self.process, None
        if process:
            process.send_signal(signal_number)
            return process.wait()

    def read_log(self):
        with open(self.directory + ".log", "a+") as log_file:
            log_file.seek(0)
            return log_file.read()

    def list_firms(self):
        return {item["id"]: item for item in self.run_json("list")["items"]}

    def get_firm_path(self, firm_id):
        return os.path.join(self.directory, "firms", firm_id)

    def run_firm_command(self, firm_id, *arguments):
        command = [self.binary, *arguments, "--data-directory", self.get_firm_path(firm_id)]
        return subprocess.run(
            command, capture_output=True, text=True, timeout=120, stdin=subprocess.DEVNULL, check=False
        )

    def get_client(self, firm_id, token=None):
        """Return the HTTPS client of firm_id. Without token, it sends none."""

        def open_connection(timeout):
            context = ssl.create_default_context(cafile=os.path.join(self.directory, "self-signed.pem"))
            connection = http.client.HTTPConnection(f"{firm_id}.{DOMAIN}", self.port, timeout=timeout)
            connection.sock = context.wrap_socket(
                socket.create_connection(("127.0.0.1", self.port), timeout), server_hostname=f"{firm_id}.{DOMAIN}"
            )
            return connection

        return Client(open_connection, token)

    def get_operator_client(self, firm_id):
        """Return the client with the api_token of the firm's config.toml."""
        with open(os.path.join(self.get_firm_path(firm_id), "config.toml")) as file:
            return self.get_client(firm_id, re.search(r'^api_token = "(.*)"', file.read(), re.MULTILINE)[1])

    def add_firm(self, firm_id):
        """Add a firm, use its set-up link, and return the client of its owner's session."""
        return self.use_setup_link(firm_id, self.run_json("add", firm_id, "--currency", "EUR")["setup_link"])

    def use_setup_link(self, firm_id, link, name="Anna"):
        body = {"setup_token": re.search(r"setup=([0-9a-f]+)", link)[1], "name": name, "password": PASSWORD}
        return self.get_client(firm_id, self.get_client(firm_id).require_json("POST", "/v1/setup", body)["token"])


def connect_firms(inviter, invitee, limit="100000"):
    """Open a trustline by an invitation, and return its id once both ends are synced."""
    invitation = inviter.require_json("POST", "/v1/invitations", {"granted_limit": limit, "accepted_limit": limit})[
        "invitation"
    ]
    trustline_id = invitee.require_json("POST", "/v1/invitations/accept", {"invitation": invitation})["trustline_id"]

    def is_open(client):
        status, body = client.send_request("GET", f"/v1/trustlines/{trustline_id}")
        return status == 200 and body["open"] and body["synced"]

    assert wait_until(lambda: is_open(inviter) and is_open(invitee), 30), "the trustline did not open within 30 s"
    return trustline_id


def restore_node(node, phrase, *arguments):
    """Delete the directory of the stopped driver.Node, run `restore` or `recover` with arguments, and start it."""
    shutil.rmtree(node.directory)
    subprocess.run(
        [node.binary, *arguments, "--data-directory", node.directory],
        check=True,
        capture_output=True,
        env={**os.environ, "SINBROOK_RECOVERY_PHRASE": phrase},
    )
    with open(os.path.join(node.directory, "config.toml")) as file:
        node.token = re.search(r'^api_token = "(.*)"', file.read(), re.MULTILINE)[1]
    node.start_process()
    return get_node_client(node)


def replace_host(network, host, backup_directory):
    """Kill host and delete its directory. Return a running host with the same ports that has imported every backup in backup_directory."""
    host.stop_process(signal.SIGKILL)
    shutil.rmtree(host.directory)
    new_host = Host(network, os.path.basename(host.directory) + "-new", port=host.port)
    result = new_host.run_command(
        "import", *sorted(glob.glob(os.path.join(backup_directory, "*.backup"))), phrase=host.phrase
    )
    assert result.returncode == 0, result.stderr
    new_host.import_output = result.stdout
    new_host.start_process()
    return new_host
