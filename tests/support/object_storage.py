"""An S3 server on loopback, and a proxy that injects faults into its responses."""

import contextlib
import http.client
import http.server
import json
import subprocess
import threading

from support.cluster import wait_until
from support.ports import reserve_ports

BUCKET = "bucket"
CREDENTIALS = {"AWS_ACCESS_KEY_ID": "test-access-key", "AWS_SECRET_ACCESS_KEY": "test/secret:key"}
SERVICES = ["master", "volume", "filer", "s3"]


def send_request(port, method, path, body=None, headers=()):
    """Returns the response and its body."""
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port)) as connection:
        connection.request(method, path, body, dict(headers))
        response = connection.getresponse()
        return response, response.read()


def make_s3_variables(port):
    """They also override any endpoint or token of the caller's environment."""
    url = f"http://127.0.0.1:{port}"
    return {
        **CREDENTIALS,
        "AWS_ENDPOINT_URL": url,
        "AWS_ENDPOINT_URL_S3": url,
        "AWS_SESSION_TOKEN": "",
        "no_proxy": "*",
    }


@contextlib.contextmanager
def run_s3_server(directory):
    """Yields the port of a SeaweedFS server that has BUCKET, and accepts only CREDENTIALS."""
    keys = dict(zip(["accessKey", "secretKey"], CREDENTIALS.values(), strict=True))
    identity = {"name": "test", "credentials": [keys], "actions": ["Admin"]}
    (directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
    names = [f"{service}.port{suffix}" for service in SERVICES for suffix in ("", ".grpc")]
    port_reservation = contextlib.ExitStack()
    first_port = port_reservation.enter_context(reserve_ports(len(names)))
    ports = {name: port for port, name in enumerate(names, first_port)}
    options = [f"-{name}={port}" for name, port in ports.items()]
    options += ["-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-master.volumeSizeLimitMB=256"]
    options += [f"-dir={directory}", "-volume.max=32", "-s3", "-s3.config=s3.json", "-s3.port.iceberg=0"]

    def create_bucket():
        assert server.poll() is None, (directory / "server.log").read_text()
        with contextlib.suppress(OSError):
            send_request(ports["s3.port"], "GET", "/")
            return send_request(ports["filer.port"], "PUT", f"/buckets/{BUCKET}/ready", b"x")[0].status == 201

    with (directory / "server.log").open("w") as log:
        server = subprocess.Popen(["weed", "server", *options], cwd=directory, stdout=log, stderr=log)
    try:
        wait_until(create_bucket, "the S3 server stores an object")
        yield ports["s3.port"]
    finally:
        server.kill()
        server.wait()
        port_reservation.close()


@contextlib.contextmanager
def run_faulty_proxy(server_port, faults):
    """Yields its port. Each request takes the next of faults: None, an HTTP status, or "truncate".

    A fault can also be a function that gets the request and its body, and returns one of those.
    """

    class Handler(http.server.BaseHTTPRequestHandler):
        def forward_request(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            fault = next(faults)
            if callable(fault):
                fault = fault(self, body)
            if isinstance(fault, int):
                self.send_error(fault)
                return
            response, body = send_request(server_port, self.command, self.path, body or None, self.headers)
            if fault == "truncate" and not body:
                return
            self.send_response_only(response.status)
            for name, value in response.getheaders():
                if name != "Transfer-Encoding":
                    self.send_header(name, value)
            if response.chunked:
                self.send_header("Content-Length", len(body))
            self.end_headers()
            self.wfile.write(body[:-1] if fault == "truncate" else body)

    for method in ("GET", "HEAD", "PUT", "DELETE"):
        setattr(Handler, f"do_{method}", Handler.forward_request)
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as proxy:
        threading.Thread(target=proxy.serve_forever).start()
        try:
            yield proxy.server_port
        finally:
            proxy.shutdown()
