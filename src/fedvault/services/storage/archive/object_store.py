"""Blocking requests to one prefix of an S3-compatible bucket. The methods are thread-safe.

The library's messages and logs can quote an access key, and so can a server's. So the library logs nothing,
and an error keeps only the library's exception type, or the reply's status and code.
"""

import base64
import hashlib
import io
import logging
import math
import os
import re
import threading
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import closing, contextmanager
from typing import Any, NamedTuple
from urllib.parse import quote_from_bytes, urlsplit

from fedvault.errors import InvalidInputError, UnavailableError
from fedvault.network.proxy import find_proxy
from fedvault.remote.node_probes import ARCHIVE_ERROR_PREFIX
from fedvault.services.archive_faults import ArchiveFault
from fedvault.services.archive_settings import ArchiveSettings, Credentials

SOCKET_TIMEOUT_SECONDS = 10.0
MAX_CONNECTIONS = 32
# The limit of one PUT request.
MAX_OBJECT_BYTES = 5 * 2**30
# A request counts as slow if it takes longer than this, plus the time for its bytes at this rate.
SLOW_REQUEST_SECONDS, SLOW_BYTES_PER_SECOND = 2.0, 500_000
MIN_BYTES_PER_SECOND = 100_000
READ_BLOCK_BYTES = 2**18

_REFUSAL_CODES = ("AuthorizationHeaderMalformed", "ExpiredToken", "InvalidToken", "InvalidTokenId")
# The library would otherwise read the user's profiles, and could send a report of each request over UDP.
_SESSION_VARIABLES = {
    "profile": (None, None, None, None),
    "config_file": (None, None, os.devnull, None),
    "credentials_file": (None, None, os.devnull, None),
    "csm_enabled": (None, None, False, None),
}


class ArchiveError(UnavailableError):
    """The error for a failed request. Other members can get its message, so only `detail` has the cause."""

    def __init__(self, fault: ArchiveFault, detail: str = "", status: int = 0) -> None:
        super().__init__(f"{ARCHIVE_ERROR_PREFIX} {fault.description}")
        self.fault, self.detail, self.status = fault, detail, status


class ArchiveTimeoutError(ArchiveError):
    """The error for a request without a timely reply."""

    def __init__(self) -> None:
        super().__init__(ArchiveFault.SLOW, "timeout")


class MissingObjectError(ArchiveError):
    """The error for an object that does not exist, or that ends before the requested range."""


class ObjectVersion(NamedTuple):
    """`size` is 0 unless a read returns this version. A bucket without versions has no `version_id`."""

    name: str
    version_id: str | None
    size: int


def compute_request_timeout(byte_count: int) -> float:
    return 1.5 * SOCKET_TIMEOUT_SECONDS + byte_count / MIN_BYTES_PER_SECOND


def _classify_reply(status: int, code: str, message: str) -> ArchiveFault:
    if status == 507 or re.search("Quota|StorageFull|InsufficientCapacity", code):
        return ArchiveFault.FULL
    # MinIO's replies if its disk fills during an upload. This client always sends the whole body.
    if code == "IncompleteBody" or "no space left on device" in message:
        return ArchiveFault.FULL
    if status in (401, 403) or code in _REFUSAL_CODES:
        return ArchiveFault.REFUSING
    if status == 429 or code in ("SlowDown", "RequestTimeout"):
        return ArchiveFault.SLOW
    if code == "NoSuchBucket":
        return ArchiveFault.MISSING
    return ArchiveFault.UNREACHABLE if status in (502, 503, 504) else ArchiveFault.FAILING


def _convert_error(error: Exception, credentials: Credentials) -> ArchiveError:
    from botocore import exceptions
    from urllib3.exceptions import HTTPError

    if isinstance(error, exceptions.ClientError):
        status = error.response.get("ResponseMetadata", {}).get("HTTPStatusCode", 0)
        code, message = (str(error.response.get("Error", {}).get(key)) for key in ("Code", "Message"))
        fault = _classify_reply(status, code, message)
        secrets = credentials.access_key, credentials.secret_key
        is_printable = re.fullmatch(r"[A-Za-z.]{1,64}", code) and not any(item in code for item in secrets)
        error_type = MissingObjectError if code in ("NoSuchKey", "InvalidRange") else ArchiveError
        return error_type(fault, f"status {status}{f', {code}' if is_printable else ''}", status)
    if isinstance(error, exceptions.ReadTimeoutError | TimeoutError):
        return ArchiveTimeoutError()
    is_lost = isinstance(
        error,
        exceptions.ConnectionError | exceptions.HTTPClientError | exceptions.IncompleteReadError | HTTPError,
    )
    return ArchiveError(ArchiveFault.UNREACHABLE if is_lost else ArchiveFault.FAILING, type(error).__name__)


def _select_proxies(endpoint: str) -> dict[str, str]:
    """Apply the rules of the node's other connections."""
    url = urlsplit(endpoint)
    address = url.netloc if url.port else f"{url.netloc}:{443 if url.scheme == 'https' else 80}"
    if (proxy := find_proxy(address)) is None:
        return {}
    user = f"{quote_from_bytes(base64.b64decode(proxy.authorization), ':')}@" if proxy.authorization else ""
    return {url.scheme: f"http://{user}{proxy.address}"}


def _create_client(settings: ArchiveSettings, credentials: Credentials) -> Any:
    """With explicit keys and this `defaults_mode`, the library never asks a metadata address."""
    from botocore.config import Config
    from botocore.session import Session

    for name in ("botocore", "urllib3"):
        logging.getLogger(name).setLevel(logging.CRITICAL + 1)
    config = Config(
        defaults_mode="legacy",
        signature_version="s3v4",
        s3={"addressing_style": "path"},
        use_dualstack_endpoint=False,
        use_fips_endpoint=False,
        proxies=_select_proxies(settings.endpoint),
        connect_timeout=SOCKET_TIMEOUT_SECONDS / 2,
        read_timeout=SOCKET_TIMEOUT_SECONDS,
        # The second attempt replaces a connection that the server has closed.
        retries={"mode": "standard", "total_max_attempts": 2},
        max_pool_connections=MAX_CONNECTIONS,
        # Many servers lack the newer checksums, and every byte is verified against the ledger.
        request_checksum_calculation="when_required",
        response_checksum_validation="when_required",
    )
    return Session(_SESSION_VARIABLES).create_client(
        "s3",
        region_name=settings.region,
        endpoint_url=settings.endpoint,
        aws_access_key_id=credentials.access_key,
        aws_secret_access_key=credentials.secret_key,
        aws_session_token=credentials.token,
        config=config,
    )


class ObjectStore:
    """The objects below `directory` of the archive's prefix. Every method raises only ArchiveError.

    `counters` has the requests and bytes for which a provider charges. `slow_time` is the monotonic time at
    which the last slow request ended.
    """

    def __init__(self, settings: ArchiveSettings, directory: str) -> None:
        self._settings, self._prefix = settings, f"{settings.prefix}{directory}/"
        self._credentials, self._client = settings.load_credentials(), None
        self._lock = threading.Lock()
        self._can_list_versions = True
        names = ("get_requests", "put_requests", "list_requests", "delete_requests", "get_bytes", "put_bytes")
        self.counters = Counter(dict.fromkeys(names, 0))
        self.slow_time = -math.inf

    def reload_credentials(self) -> None:
        """Use the current contents of their file, so that a rotation needs no restart."""
        try:
            credentials = self._settings.load_credentials()
        except InvalidInputError as error:
            raise ArchiveError(ArchiveFault.MISCONFIGURED, str(error)) from None
        with self._lock:
            if credentials != self._credentials:
                self._credentials, self._client = credentials, None

    @contextmanager
    def _open_request(self, method: str, byte_count: int = 0) -> Iterator[Any]:
        """Yield the library's client. Any exception counts, because a wrong reply can cause any."""
        credentials = self._credentials
        try:
            with self._lock:
                client = self._client = self._client or _create_client(self._settings, self._credentials)
                self.counters[f"{method}_requests"] += 1
            deadline = time.monotonic() + SLOW_REQUEST_SECONDS + byte_count / SLOW_BYTES_PER_SECOND
            try:
                yield client
            finally:
                if (now := time.monotonic()) > deadline:
                    self.slow_time = now
        except ArchiveError:
            raise
        except Exception as error:
            raise _convert_error(error, credentials) from None
        if byte_count:
            with self._lock:
                self.counters[f"{method}_bytes"] += byte_count

    def _locate_object(self, name: str) -> dict[str, str]:
        return {"Bucket": self._settings.bucket, "Key": self._prefix + name}

    def put_object(self, name: str, file: io.BufferedReader | io.BytesIO) -> None:
        digest = hashlib.file_digest(file, lambda: hashlib.md5(usedforsecurity=False)).digest()
        size = file.seek(0, os.SEEK_END)
        file.seek(0)
        with self._open_request("put", size) as client:
            client.put_object(
                **self._locate_object(name), Body=file, ContentMD5=base64.b64encode(digest).decode()
            )

    def read_range(self, name: str, start: int, buffer: memoryview) -> int:
        """Fill `buffer` with the bytes from `start` on, and return the size of the whole object."""
        end, deadline = start + len(buffer), time.monotonic() + compute_request_timeout(len(buffer))
        with self._open_request("get", len(buffer)) as client:
            reply = client.get_object(**self._locate_object(name), Range=f"bytes={start}-{end - 1}")
            with closing(reply["Body"]) as body:
                match = re.fullmatch(rf"bytes {start}-[0-9]+/([0-9]+)", reply.get("ContentRange", ""))
                if not match:
                    raise ArchiveError(ArchiveFault.FAILING, "the reply lacks the requested range")
                if int(match[1]) < end:
                    raise MissingObjectError(ArchiveFault.ALTERING, "the object is truncated")
                offset = 0
                while data := body.read(READ_BLOCK_BYTES):
                    buffer[offset : offset + len(data)] = data
                    offset += len(data)
                    if time.monotonic() > deadline:
                        raise TimeoutError
                if offset != len(buffer):
                    raise ArchiveError(ArchiveFault.UNREACHABLE, "the reply is truncated")
                return int(match[1])

    def _iterate_pages(self, operation: str, prefix: str) -> Iterator[Any]:
        pages, is_truncated = None, True
        while is_truncated:
            with self._open_request("list") as client:
                pages = pages or iter(
                    client.get_paginator(operation).paginate(
                        Bucket=self._settings.bucket, Prefix=self._prefix + prefix
                    )
                )
                page = next(pages)
                # Another server's page can parse as an empty listing, as if every shard were lost.
                is_truncated = page["IsTruncated"]
            yield page

    def list_versions(self, prefix: str) -> list[ObjectVersion]:
        """Return every version and delete marker of the objects whose names start with `prefix`."""
        operation = "list_object_versions" if self._can_list_versions else "list_objects_v2"
        try:
            return [
                ObjectVersion(
                    item.get("Key", "").removeprefix(self._prefix),
                    item.get("VersionId"),
                    item.get("Size", 0) if item.get("IsLatest", True) else 0,
                )
                for page in self._iterate_pages(operation, prefix)
                for field in ("Versions", "DeleteMarkers", "Contents")
                for item in page.get(field, ())
            ]
        except ArchiveError as error:
            if error.status != 501 or operation == "list_objects_v2":
                raise
        # A server that does not implement this request keeps no versions.
        self._can_list_versions = False
        return self.list_versions(prefix)

    def delete_object(self, name: str) -> None:
        """Delete every version of the object, and return once a listing shows that none is left."""

        def list_own_versions() -> list[ObjectVersion]:
            return [version for version in self.list_versions(name) if version.name == name]

        versions = list_own_versions()
        for version in versions:
            selector = {"VersionId": version.version_id} if version.version_id else {}
            try:
                with self._open_request("delete") as client:
                    client.delete_object(**self._locate_object(name), **selector)
            except ArchiveError as error:
                if error.status in (400, 403, 405, 409):
                    raise ArchiveError(ArchiveFault.UNDELETABLE, error.detail) from None
                if error.status != 404:
                    raise
        if versions and list_own_versions():
            raise ArchiveError(ArchiveFault.UNDELETABLE, "a deleted version is still listed")
