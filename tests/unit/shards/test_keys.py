import pytest
from blake3 import blake3
from msgspec.structs import replace
from nacl.public import Box, PrivateKey, PublicKey

from fedvault.errors import InvalidInputError
from fedvault.formats.blobs import BlobHeader, Code, PayloadShape
from fedvault.formats.config import ROUND_KEY_COUNT, GroupKey, KeyId
from fedvault.formats.encoding import encode
from fedvault.shards.errors import InvalidBlobError
from fedvault.shards.keys import (
    build_group_key,
    derive_content_key,
    derive_encryption_public_key,
    derive_round_secret,
    list_equivalent_secrets,
    unwrap_content_key,
    unwrap_group_secret,
    wrap_content_key,
    wrap_group_secret,
)

CONSORTIUM_ID, SECRET, OTHER, FINGERPRINT = (bytes([value]) * 32 for value in range(1, 5))
HEADER = BlobHeader(7, "member-03", 1000, Code(10, 4))
OTHER_HEADERS = [
    replace(HEADER, round_id=8),
    replace(HEADER, member="member-04"),
    replace(HEADER, size=1001),
    replace(HEADER, size=PayloadShape(200, 200, 4)),
    replace(HEADER, size=PayloadShape(200, 400, 2)),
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


KEY_ID = KeyId("default", "models", 1)
READER_KEY = derive_encryption_public_key(OTHER)


def test_group_secret_must_match_the_group_public_key():
    key = build_group_key(SECRET, KEY_ID, [READER_KEY])
    ciphertext = key.wrapped_secrets[0].ciphertext
    assert unwrap_group_secret(key, ciphertext, OTHER) == SECRET
    assert unwrap_group_secret(key, ciphertext, SECRET) is None
    assert unwrap_group_secret(replace(key, task="other"), ciphertext, OTHER) is None
    for invalid in (
        b"",
        bytes(31),
        bytes(40),
        bytes(80),
        ciphertext[:32],
        ciphertext[:-1],
        ciphertext + b"x",
    ):
        assert unwrap_group_secret(key, invalid, OTHER) is None


def test_no_secret_with_one_other_bit_matches_the_group_public_key():
    key = build_group_key(SECRET, KEY_ID, [])
    for bit_index in range(256):
        variant = (int.from_bytes(SECRET) ^ 1 << bit_index).to_bytes(32)
        assert (
            unwrap_group_secret(key, wrap_group_secret(variant, KEY_ID, READER_KEY).ciphertext, OTHER) is None
        )


def test_generation_has_the_documented_bytes():
    private_key = blake3(
        b"fedvault/2/group-private-key\0" + encode(["default", "models", 1]), key=SECRET
    ).digest()
    context = b"fedvault/2/secret-wrap\0" + encode([["default", "models", 1], READER_KEY])
    ephemeral = PrivateKey(blake3(context, key=SECRET).digest())
    box = Box(ephemeral, PublicKey(READER_KEY)).encrypt(SECRET, bytes(24)).ciphertext
    key = build_group_key(SECRET, KEY_ID, [READER_KEY])
    assert key.public_key == bytes(PrivateKey(private_key).public_key)
    assert key.wrapped_secrets[0].ciphertext == bytes(ephemeral.public_key) + box


def test_round_keys_have_the_documented_bytes():
    key, key_id = build_group_key(SECRET, KeyId("other", "updates", 1), []), ["other", "updates", 1]
    round_secret = blake3(b"fedvault/2/round-secret\0" + encode([key_id, 5]), key=SECRET).digest()
    private_key = blake3(b"fedvault/2/group-private-key\0" + encode(key_id), key=round_secret).digest()
    assert key.get_round_key(150) == key.round_keys[160:192] == bytes(PrivateKey(private_key).public_key)
    assert (len(key.round_keys), build_group_key(SECRET, KEY_ID, []).round_keys) == (145 * 32, b"")


def test_round_secret_matches_only_its_own_round():
    key = build_group_key(SECRET, replace(KEY_ID, group="updates"), [READER_KEY])
    secret = derive_round_secret(SECRET, key.key_id, 200)
    ciphertext = wrap_group_secret(secret, key.key_id, READER_KEY, 200).ciphertext
    scopes = [None, *range(144, 144 + ROUND_KEY_COUNT)]
    unwrapped = {scope: unwrap_group_secret(key, ciphertext, OTHER, scope) for scope in scopes}
    assert unwrapped == dict.fromkeys(scopes) | {200: secret}
    assert unwrap_group_secret(key, key.wrapped_secrets[0].ciphertext, OTHER, 200) is None


@pytest.mark.parametrize(
    ("secret", "expected_count"), [(FINGERPRINT[:31] + b"\x12", 32), (b"\x09" + bytes(31), 64)]
)
def test_every_secret_of_a_version_1_public_key_is_a_candidate(secret, expected_count):
    key = GroupKey("models", 0, derive_encryption_public_key(secret), ())
    secrets = list_equivalent_secrets(secret, key)
    assert (secrets[0], len(secrets), len(set(secrets))) == (secret, expected_count, expected_count)
    assert set(list_equivalent_secrets(secrets[-1], key)) == set(secrets)


def test_wrapping_to_a_small_order_key_is_refused():
    with pytest.raises(InvalidInputError):
        wrap_content_key(SECRET, bytes(32), CONSORTIUM_ID, HEADER)
