"""A real MinIO server on loopback, and a proxy that gives it faults."""

import datetime
import http.client
import ipaddress
import json
import os
import secrets
import shutil
import ssl
import subprocess
import sys
import threading
from contextlib import closing, contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from botocore.auth import S3SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.config import Config
from botocore.credentials import Credentials
from botocore.session import Session
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from fedvault.local_cluster.ports import reserve_ports
from fedvault.services.archive_settings import ArchiveSettings
from tests.cluster.harness import TIMEOUT, wait_until

HOST, REGION, PREFIX = "127.0.0.1", "us-east-1", "shared/prefix"
ACCESS_KEY, SECRET_KEY = "TestAccessKeyOfTheArchive", "test/secret+key/of+the/archive"

requires_minio = pytest.mark.skipif(
    not (shutil.which("minio") or os.environ.get("FEDVAULT_TEST_MINIO")), reason="minio is not installed"
)


def write_credentials(path, access_key=ACCESS_KEY, secret_key=SECRET_KEY):
    path.write_text(f"AWS_ACCESS_KEY_ID={access_key}\nAWS_SECRET_ACCESS_KEY={secret_key}\n")
    return path


def _write_certificate(directory):
    """Write a self-signed certificate for HOST and its key, and return the certificate's path."""
    key, now = ec.generate_private_key(ec.SECP256R1()), datetime.datetime.now(datetime.UTC)
    name, validity = x509.Name.from_rfc4514_string("CN=minio"), datetime.timedelta(days=1)
    builder = x509.CertificateBuilder(name, name, key.public_key(), 1, now - validity, now + validity)
    addresses = x509.SubjectAlternativeName([x509.IPAddress(ipaddress.ip_address(HOST))])
    certificate = builder.add_extension(addresses, False).sign(key, hashes.SHA256())
    directory.mkdir(parents=True)
    pem, key_format = serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8
    (directory / "private.key").write_bytes(key.private_bytes(pem, key_format, serialization.NoEncryption()))
    (directory / "public.crt").write_bytes(certificate.public_bytes(pem))
    return str(directory / "public.crt")


class Minio:
    def __init__(self, directory, port, uses_tls):
        self.directory, self.port = directory, port
        self.endpoint = f"{'https' if uses_tls else 'http'}://{HOST}:{port}"
        self.certificate_path = _write_certificate(directory / ".minio" / "certs") if uses_tls else None
        self.credentials_path = write_credentials(directory / "credentials")
        self.client, self._process = self.create_client("s3"), None

    def create_client(self, service):
        return Session().create_client(
            service,
            REGION,
            verify=self.certificate_path,
            endpoint_url=self.endpoint,
            aws_access_key_id=ACCESS_KEY,
            aws_secret_access_key=SECRET_KEY,
            config=Config(proxies={}, defaults_mode="legacy"),
        )

    def _is_ready(self):
        assert self._process.poll() is None, (self.directory / "log").read_text()
        with suppress(OSError):
            return self.send_request("GET", "/minio/health/cluster")[0] == 200
        return False

    def start(self):
        environment = {
            "PATH": os.environ["PATH"],
            "HOME": str(self.directory),
            "MINIO_ROOT_USER": ACCESS_KEY,
            "MINIO_ROOT_PASSWORD": SECRET_KEY,
            **dict.fromkeys(("MINIO_UPDATE", "MINIO_BROWSER", "MINIO_CALLHOME_ENABLE"), "off"),
            # It otherwise preallocates buffers for the host's whole memory.
            "MINIO_CI_CD": "1",
        }
        # This module ends the server if the test's process is killed.
        guard = [sys.executable, "-m", "fedvault.runtime.child_processes", str(os.getpid())]
        command = [shutil.which("minio"), "server", f"--address={HOST}:{self.port}", self.directory / "data"]
        with open(self.directory / "log", "ab") as log:
            self._process = subprocess.Popen([*guard, *command], env=environment, stdout=log, stderr=log)
        wait_until(self._is_ready)

    def kill(self):
        self._process.kill()
        self._process.wait()

    def send_request(self, method, path, body=b"", headers=()):
        connection = http.client.HTTPConnection(HOST, self.port, timeout=TIMEOUT)
        if self.certificate_path:
            context = ssl.create_default_context(cafile=self.certificate_path)
            connection = http.client.HTTPSConnection(HOST, self.port, timeout=TIMEOUT, context=context)
        with closing(connection):
            connection.request(method, path, body, dict(headers))
            reply = connection.getresponse()
            return reply.status, reply.getheaders(), reply.read()

    def create_bucket(self, *, is_versioned=False, is_locked=False):
        bucket = f"bucket-{secrets.token_hex(4)}"
        self.client.create_bucket(Bucket=bucket, ObjectLockEnabledForBucket=is_locked)
        if is_versioned:
            self.client.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": "Enabled"})
        return bucket

    def delete_bucket(self, bucket):
        self._send_signed_request("DELETE", f"/{bucket}", headers={"x-minio-force-delete": "true"})

    def _send_signed_request(self, method, path, body=b"", headers=None):
        request = AWSRequest(method, self.endpoint + path, headers, body)
        S3SigV4Auth(Credentials(ACCESS_KEY, SECRET_KEY), "s3", REGION).add_auth(request)
        status, _, reply = self.send_request(method, path, body, request.headers.items())
        assert status in (200, 204), reply

    def set_quota(self, bucket, byte_count):
        """0 removes the quota."""
        body = json.dumps({"quota": byte_count, "size": byte_count, "quotatype": "hard"}).encode()
        self._send_signed_request("PUT", f"/minio/admin/v3/set-bucket-quota?bucket={bucket}", body)

    def list_versions(self, bucket, text=".shard"):
        """Return every version and delete marker whose key contains `text`."""
        pages = self.client.get_paginator("list_object_versions").paginate(Bucket=bucket)
        items = (
            item for page in pages for key in ("Versions", "DeleteMarkers") for item in page.get(key, ())
        )
        return [item for item in items if text in item["Key"]]

    def list_keys(self, bucket, text=".shard"):
        return sorted({item["Key"] for item in self.list_versions(bucket, text)})

    def read_object(self, bucket, key):
        return self.client.get_object(Bucket=bucket, Key=key)["Body"].read()

    def create_settings(self, bucket, after_seconds=0.001, endpoint=None, credentials_path=None):
        url, path = f"s3://{bucket}/{PREFIX}", credentials_path or self.credentials_path
        return ArchiveSettings(url, endpoint or self.endpoint, REGION, after_seconds, path)


@contextmanager
def run_minio(directory, *, uses_tls=False):
    with reserve_ports(1) as port:
        minio = Minio(directory, port, uses_tls)
        try:
            minio.start()
            yield minio
        finally:
            minio.kill()
            shutil.rmtree(directory / "data", ignore_errors=True)


class FaultProxy(ThreadingHTTPServer):
    """Forwards to MinIO. `alter_reply(method, path, reply)` returns the (status, headers, body) to send."""

    def __init__(self, minio):
        super().__init__((HOST, 0), _ForwardingHandler)
        self.minio, self.endpoint = minio, f"http://{HOST}:{self.server_port}"
        self.requests, self._is_released = [], threading.Event()
        self.clear_faults()

    def clear_faults(self):
        """The delayed requests continue at once."""
        self.delay_seconds, self.alter_reply = 0, lambda method, path, reply: reply
        self._is_released, previous = threading.Event(), self._is_released
        previous.set()

    def forward_request(self, method, path, body, headers):
        self.requests.append((method, path, headers.get("Range")))
        self._is_released.wait(self.delay_seconds)
        headers = [item for item in headers.items() if item[0] != "Expect"]
        return self.alter_reply(method, path, self.minio.send_request(method, path, body, headers))

    def handle_error(self, request, client_address):
        if not isinstance(sys.exception(), OSError):
            super().handle_error(request, client_address)


class _ForwardingHandler(BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def forward(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        status, headers, body = self.server.forward_request(self.command, self.path, body, self.headers)
        self.send_response_only(status)
        for name, value in headers:
            if name.lower() not in ("content-length", "transfer-encoding", "connection"):
                self.send_header(name, value)
        self.send_header("Content-Length", len(body))
        self.end_headers()
        self.wfile.write(body)

    do_GET = do_PUT = do_DELETE = forward


@contextmanager
def run_proxy(minio):
    with FaultProxy(minio) as proxy:
        threading.Thread(target=proxy.serve_forever, args=[0.05], daemon=True).start()
        try:
            yield proxy
        finally:
            proxy.clear_faults()
            proxy.shutdown()


def flip_bit(data, offset):
    return data[:offset] + bytes([data[offset] ^ 1]) + data[offset + 1 :]


def alter_shards(method, path, reply):
    """A small probe passes, and only the verification of a shard finds this."""
    status, headers, body = reply
    return (status, headers, flip_bit(body, len(body) // 2)) if status == 206 and ".shard" in path else reply
