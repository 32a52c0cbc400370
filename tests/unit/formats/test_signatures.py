import hashlib

import pytest
from nacl import bindings

from fedvault.formats.encoding import Tag, encode
from fedvault.formats.signatures import SigningKey, is_public_key_valid, is_signature_valid
from fedvault.formats.thresholds import compute_fault_limit, compute_quorum

CONSORTIUM_ID = bytes(range(32))
GROUP_ORDER = 2**252 + 27742317777372353535851937790883648493
FIELD_PRIME = 2**255 - 19
IDENTITY = (1).to_bytes(32, "little")
ORDER_TWO_POINT = (FIELD_PRIME - 1).to_bytes(32, "little")
# The secret key of RFC 8032, section 7.1, test 1.
KEY = SigningKey(bytes.fromhex("9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60"))
SMALL_ORDER_KEYS = [
    IDENTITY,
    ORDER_TWO_POINT,
    bytes(32),
    bytes.fromhex("c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a"),
    bytes.fromhex("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05"),
    FIELD_PRIME.to_bytes(32, "little"),
    (FIELD_PRIME + 1).to_bytes(32, "little"),
    (1 + 2**255).to_bytes(32, "little"),
]


def test_known_public_key_and_signature():
    assert KEY.public_key.hex() == "d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a"
    assert KEY.sign(Tag.CLOSE, CONSORTIUM_ID, (0, 1, False)).hex() == (
        "f1e5ae18d22f83bf62cccc9961659063abfb97829722c90d9e1744bbccfc8757"
        "318982671550ea8b5955097190e424a58ed0d56734aa37ff66525f13fd436201"
    )


def test_signature_binds_key_tag_consortium_and_value():
    arguments = [
        KEY.public_key,
        Tag.NOTARIZE,
        CONSORTIUM_ID,
        (0, 1),
        KEY.sign(Tag.NOTARIZE, CONSORTIUM_ID, (0, 1)),
    ]
    assert is_signature_valid(*arguments)
    changes = [
        (0, SigningKey(bytes(32)).public_key),
        (0, b""),
        (1, Tag.FINALIZE),
        (2, bytes(32)),
        (3, (1, 0)),
    ]
    changes += [(4, bytes(64)), (4, arguments[4][:63]), (4, arguments[4] + b"\0")]
    for position, value in changes:
        assert not is_signature_valid(*arguments[:position], value, *arguments[position + 1 :])


@pytest.mark.parametrize("public_key", SMALL_ORDER_KEYS)
def test_small_order_key_is_rejected_and_verifies_nothing(public_key):
    assert not is_public_key_valid(public_key)
    # R = identity and s = 0 satisfy the verification equation for 1 in 8 messages or more.
    for value in range(64):
        assert not is_signature_valid(public_key, Tag.CLOSE, CONSORTIUM_ID, value, IDENTITY + bytes(32))


def test_key_with_a_small_order_component_is_rejected():
    assert is_public_key_valid(KEY.public_key)
    assert not is_public_key_valid(bindings.crypto_core_ed25519_add(KEY.public_key, ORDER_TWO_POINT))
    assert not is_public_key_valid(KEY.public_key[:31])


def test_unreduced_scalar_is_rejected():
    signature = KEY.sign(Tag.CLOSE, CONSORTIUM_ID, 0)
    scalar = int.from_bytes(signature[32:], "little") + GROUP_ORDER
    malleated = signature[:32] + scalar.to_bytes(32, "little")
    assert not is_signature_valid(KEY.public_key, Tag.CLOSE, CONSORTIUM_ID, 0, malleated)


def test_small_order_commitment_is_rejected_although_the_equation_holds():
    secret = int.from_bytes(hashlib.sha512(KEY.seed).digest()[:32], "little") & (2**254 - 8) | 2**254
    message = Tag.CLOSE.value + CONSORTIUM_ID + encode(0)
    challenge = int.from_bytes(hashlib.sha512(IDENTITY + KEY.public_key + message).digest(), "little")
    signature = IDENTITY + (challenge * secret % GROUP_ORDER).to_bytes(32, "little")
    assert not is_signature_valid(KEY.public_key, Tag.CLOSE, CONSORTIUM_ID, 0, signature)


def test_quorums_intersect_in_a_correct_validator():
    for count in range(4, 101):
        quorum, fault_limit = compute_quorum(count), compute_fault_limit(count)
        assert 3 * fault_limit < count <= 3 * fault_limit + 3
        assert 2 * quorum - count >= fault_limit + 1
        assert quorum <= count - fault_limit
    assert [compute_quorum(count) for count in (39, 40, 41)] == [27, 27, 28]
