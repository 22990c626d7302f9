"""Stands in for the three clouds' metadata services, on this host's loopback address alone.

    metadata.py PORT NOTICE_FILE

The machine is being evicted while NOTICE_FILE exists, unless that names one of KINDS. Each request is printed with its status.
"""

import json
import sys
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path
from urllib.parse import parse_qs, urlsplit

PORT, NOTICE = int(sys.argv[1]), Path(sys.argv[2])
OWN_NAME = "burst_3"
KINDS = ("freeze", "rebalance", "reboot", "maintenance", "scale-in", "hibernate", "shutdown")


def notice() -> str:
    try:
        return next((kind for kind in KINDS if kind in NOTICE.read_text()), "eviction")
    except FileNotFoundError:
        return "none"


def azure_event(kind: str, machine: str, seconds: int = -1) -> dict[str, object]:
    return {"EventId": "1", "EventType": kind, "Resources": [machine], "DurationInSeconds": seconds}


class Service(BaseHTTPRequestHandler):
    tokens_issued = 0
    token_uses = 0

    def do_PUT(self) -> None:
        seconds = int(self.headers.get("X-aws-ec2-metadata-token-ttl-seconds", "0"))
        if self.path != "/latest/api/token" or not 1 <= seconds <= 21600:
            return self.answer(400)
        Service.tokens_issued, Service.token_uses = Service.tokens_issued + 1, 0
        return self.answer(200, f"token-{Service.tokens_issued}")

    def do_GET(self) -> None:
        url = urlsplit(self.path)
        if url.path.startswith("/latest/meta-data/"):
            self.answer_as_amazon()
        elif url.path.startswith("/computeMetadata/v1/instance/"):
            self.answer_as_google()
        elif self.headers.get("Metadata") != "true" or "api-version" not in parse_qs(url.query):
            self.answer(400)
        elif url.path == "/metadata/instance/compute/name" and parse_qs(url.query).get("format") == ["text"]:
            self.answer(200, OWN_NAME)
        elif url.path == "/metadata/scheduledevents":
            events = [azure_event("Preempt", "burst_30"), azure_event("Freeze", OWN_NAME, 0)]
            events += [azure_event("Preempt", OWN_NAME)] * (notice() == "eviction")
            events += [azure_event("Freeze", OWN_NAME, 30)] * (notice() == "freeze")
            events += [azure_event("Reboot", OWN_NAME)] * (notice() == "reboot")
            self.answer(200, json.dumps({"DocumentIncarnation": 1, "Events": events}))
        else:
            self.answer(404)

    def answer_as_google(self) -> None:
        if self.headers.get("Metadata-Flavor") != "Google":
            self.answer(403)
        elif self.path.endswith("/preempted"):
            self.answer(200, "TRUE" if notice() == "eviction" else "FALSE")
        elif self.path.endswith("/maintenance-event"):
            self.answer(200, "TERMINATE_ON_HOST_MAINTENANCE" if notice() == "maintenance" else "NONE")
        elif self.path.endswith("/shutdown-details/stop-state") and notice() == "shutdown":
            self.answer(200, "PENDING_STOP")
        else:
            self.answer(404)

    def answer_as_amazon(self) -> None:
        """A token lasts for one round of four requests here, so that a test sees one expire."""
        Service.token_uses += 1
        if self.headers.get("X-aws-ec2-metadata-token") != f"token-{Service.tokens_issued}" or Service.token_uses > 4:
            self.answer(401)
        elif self.path.endswith("/events/recommendations/rebalance") and notice() == "rebalance":
            self.answer(200, json.dumps({"noticeTime": "2030-01-01T00:00:00Z"}))
        elif self.path.endswith("/spot/instance-action") and notice() == "eviction":
            self.answer(200, json.dumps({"action": "terminate", "time": "2030-01-01T00:02:00Z"}))
        elif self.path.endswith("/spot/instance-action") and notice() == "hibernate":
            self.answer(200, json.dumps({"action": "hibernate", "time": "2030-01-01T00:02:00Z"}))
        elif self.path.endswith("/autoscaling/target-lifecycle-state"):
            self.answer(200, "Terminated" if notice() == "scale-in" else "InService")
        elif self.path.endswith("/events/maintenance/scheduled"):
            year = 2001 if notice() == "maintenance" else 2999
            event = {"Code": "instance-stop", "State": "active", "NotBefore": f"1 Jan {year} 09:00:00 GMT"}
            self.answer(200, json.dumps([event]))
        else:
            self.answer(404)

    def answer(self, status: int, text: str = "") -> None:
        self.send_response_only(status)
        self.send_header("Content-Length", str(len(text)))
        self.end_headers()
        self.wfile.write(text.encode())
        print(self.command, self.path, status, flush=True)


server = HTTPServer(("127.0.0.1", PORT), Service, bind_and_activate=False)
# HTTPServer's own binding looks this host's name up.
server.socket.bind(server.server_address)
server.server_activate()
print("listening", flush=True)
server.serve_forever()
