import pytest
from msgspec.structs import replace

from fedvault.errors import IntegrityError, InvalidInputError
from fedvault.formats.blobs import BlobHeader, Code
from fedvault.shards.errors import InvalidBlobError
from fedvault.shards.keys import (
    derive_content_key,
    derive_encryption_public_key,
    unwrap_content_key,
    unwrap_group_secret,
    wrap_content_key,
    wrap_group_secret,
)

CONSORTIUM_ID, SECRET, OTHER, FINGERPRINT = (bytes([value]) * 32 for value in range(1, 5))
HEADER = BlobHeader(7, "member-03", 1000, Code(10, 4))
OTHER_HEADERS = [
    replace(HEADER, round_number=8),
    replace(HEADER, member="member-04"),
    replace(HEADER, length=1001),
    replace(HEADER, code=Code(8, 4)),
    replace(HEADER, code=Code(10, 4, 4096)),
]


def test_content_key_known_answer():
    assert (
        derive_content_key(SECRET, CONSORTIUM_ID, HEADER, 0, FINGERPRINT).hex()
        == "588fcf435606f91ff88566744e75b14d11477703310b21793f3c62f5366a8640"
    )


def test_public_key_matches_rfc_7748():
    secret = bytes.fromhex("77076d0a7318a57d3c16c17251b26645df4c2f87ebc0992ab177fba51db92c2a")
    expected = "8520f0098930a754748b7ddcb43ef75a0dbf3a0d26381af4eba4a98eaa9b4e6a"
    assert derive_encryption_public_key(secret).hex() == expected


def test_content_key_depends_on_every_input():
    inputs = [(SECRET, CONSORTIUM_ID, header, 0, FINGERPRINT) for header in (HEADER, *OTHER_HEADERS)] + [
        (OTHER, CONSORTIUM_ID, HEADER, 0, FINGERPRINT),
        (SECRET, OTHER, HEADER, 0, FINGERPRINT),
        (SECRET, CONSORTIUM_ID, HEADER, 1, FINGERPRINT),
        (SECRET, CONSORTIUM_ID, HEADER, 0, OTHER),
    ]
    assert len({derive_content_key(*arguments) for arguments in inputs}) == len(inputs)


def test_content_key_unwraps_only_in_its_context():
    public_key = derive_encryption_public_key(SECRET)
    wrapped = wrap_content_key(FINGERPRINT, public_key, CONSORTIUM_ID, HEADER)
    assert len(wrapped) == 80
    assert unwrap_content_key(wrapped, SECRET, CONSORTIUM_ID, HEADER) == FINGERPRINT
    for arguments in [
        *((wrapped, SECRET, CONSORTIUM_ID, header) for header in OTHER_HEADERS),
        (wrapped, OTHER, CONSORTIUM_ID, HEADER),
        (wrapped, SECRET, OTHER, HEADER),
        (b"", SECRET, CONSORTIUM_ID, HEADER),
        (wrapped[:-1], SECRET, CONSORTIUM_ID, HEADER),
        (bytes(80), SECRET, CONSORTIUM_ID, HEADER),
        (wrap_content_key(bytes(16), public_key, CONSORTIUM_ID, HEADER), SECRET, CONSORTIUM_ID, HEADER),
    ]:
        with pytest.raises(InvalidBlobError):
            unwrap_content_key(*arguments)


def test_group_secret_must_match_the_group_public_key():
    group_key, reader_key = derive_encryption_public_key(SECRET), derive_encryption_public_key(OTHER)
    wrapped = wrap_group_secret(SECRET, reader_key, group_key)
    assert unwrap_group_secret(wrapped, OTHER, group_key) == SECRET
    with pytest.raises(IntegrityError):
        unwrap_group_secret(wrapped, SECRET, group_key)
    with pytest.raises(IntegrityError):
        unwrap_group_secret(wrap_group_secret(FINGERPRINT, reader_key, group_key), OTHER, group_key)


def test_wrapping_to_a_small_order_key_is_refused():
    with pytest.raises(InvalidInputError):
        wrap_group_secret(SECRET, bytes(32), derive_encryption_public_key(SECRET))
