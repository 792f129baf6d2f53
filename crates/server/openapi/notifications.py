"""The steps of the month in which a firm sets a webhook."""

from http.server import BaseHTTPRequestHandler, HTTPServer
from threading import Thread

from sinbrook_client import AuthenticatedClient, models
from sinbrook_client.api.node import delete_channel, list_channels, put_channel

from support import expect_success


class WebhookHandler(BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        self.rfile.read(int(self.headers["content-length"]))
        self.send_response(204)
        self.end_headers()


def set_webhook(client: AuthenticatedClient) -> None:
    with HTTPServer(("127.0.0.1", 0), WebhookHandler) as server:
        Thread(target=server.serve_forever, daemon=True).start()
        channel = models.NotificationChannelWebhook.from_dict(
            {"kind": "webhook", "url": f"http://127.0.0.1:{server.server_port}"}
        )
        expect_success(put_channel.sync(client=client, body=channel))
        assert [item.error for item in expect_success(list_channels.sync(client=client)).items] == [None]
        assert delete_channel.sync_detailed("webhook", client=client).status_code == 204
        server.shutdown()
