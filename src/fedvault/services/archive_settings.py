"""Where a storage node archives its old shards, and its credentials.

No message quotes a credential, or a URL that may have one.
"""

import os
import re
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from urllib.parse import urlsplit

from fedvault.errors import InvalidInputError
from fedvault.runtime.files import read_text_file

ACCESS_KEY_VARIABLE = "AWS_ACCESS_KEY_ID"
SECRET_KEY_VARIABLE = "AWS_SECRET_ACCESS_KEY"
TOKEN_VARIABLE = "AWS_SESSION_TOKEN"
MAX_CREDENTIALS_BYTES = 2**16

_URL = re.compile(r"s3://([A-Za-z0-9][A-Za-z0-9._-]{2,254})((?:/[A-Za-z0-9_=-][A-Za-z0-9._=-]*)*)/?")
_ASSIGNMENT = re.compile(
    r"""^[ \t]*(?:export +)?(\w+)[ \t]*=[ \t]*(["']?)(.*?)\2(?:[ \t]+#.*|[ \t]*)$""", re.MULTILINE
)
# The longest object name is 1,024 bytes, of which a node's own part takes less than half.
MAX_URL_LENGTH = 512


@dataclass(frozen=True, slots=True)
class Credentials:
    access_key: str = field(repr=False)
    secret_key: str = field(repr=False)
    token: str | None = field(repr=False)


def _is_endpoint(text: str) -> bool:
    with suppress(ValueError):
        return bool(re.fullmatch(r"https?://[\]\[A-Za-z0-9.:-]+/?", text)) and urlsplit(text).port != 0
    return False


@dataclass(frozen=True, slots=True)
class ArchiveSettings:
    """The values of the `--archive` options. Without `credentials_path`, the environment has the keys."""

    url: str
    endpoint: str
    region: str
    after_seconds: float
    credentials_path: Path | None = None

    def __post_init__(self) -> None:
        if len(self.url) > MAX_URL_LENGTH or not _URL.fullmatch(self.url):
            raise InvalidInputError(
                "--archive is not of the form s3://BUCKET/PREFIX, with letters, digits, '.', '_' and '-'"
            )
        if not (_is_endpoint(self.endpoint) and urlsplit(self.endpoint).hostname):
            raise InvalidInputError(
                "--archive needs an --archive-endpoint of the form https://HOST[:PORT], without credentials"
            )
        if not re.fullmatch(r"[A-Za-z0-9]([A-Za-z0-9-]{0,61}[A-Za-z0-9])?", self.region):
            raise InvalidInputError("--archive-region is not a region's name, such as eu-central-1")

    @property
    def bucket(self) -> str:
        return urlsplit(self.url).netloc

    @property
    def prefix(self) -> str:
        """Empty, or a path that ends with a slash."""
        return f"{urlsplit(self.url).path.rstrip('/')}/".lstrip("/")

    @property
    def location(self) -> str:
        return f"s3://{self.bucket}/{self.prefix} at {self.endpoint.rstrip('/')}"

    def _read_variables(self, path: Path) -> dict[str, str]:
        try:
            assignments = _ASSIGNMENT.findall(read_text_file(path, MAX_CREDENTIALS_BYTES))
        except (OSError, ValueError, InvalidInputError) as error:
            # The option's value may be a key that was mistaken for a path.
            cause = error.strerror if isinstance(error, OSError) else "it is not a small text file"
            raise InvalidInputError(f"cannot read the file of --archive-credentials: {cause}") from None
        variables = {name.upper(): value for name, _, value in assignments}
        if sum(name.upper() == ACCESS_KEY_VARIABLE for name, _, _ in assignments) > 1:
            raise InvalidInputError(f"{path} sets {ACCESS_KEY_VARIABLE} several times, expected once")
        return variables

    def load_credentials(self) -> Credentials:
        """Raise InvalidInputError if they are missing or malformed. No other source is ever tried."""
        path = self.credentials_path
        variables = self._read_variables(path) if path else os.environ
        values = [variables.get(name) for name in (ACCESS_KEY_VARIABLE, SECRET_KEY_VARIABLE, TOKEN_VARIABLE)]
        access_key, secret_key, token = values
        if not (access_key and secret_key):
            source = path or "the environment, or in the file of --archive-credentials"
            raise InvalidInputError(
                f"--archive needs {ACCESS_KEY_VARIABLE} and {SECRET_KEY_VARIABLE} in {source}"
            )
        # The HTTP library's error would quote such a header.
        if not all(re.fullmatch(r"[ -~]*", value or "") for value in values):
            raise InvalidInputError("a credential of the archive has a character other than printable ASCII")
        return Credentials(access_key, secret_key, token or None)
