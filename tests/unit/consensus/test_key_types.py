"""A flipped bit can change a key's SQLite type, and so its order, without changing its bytes."""

from contextlib import closing, suppress

from fedvault.services.validator.ledger_database import CorruptDatabaseError, LedgerDatabase

ROWS = {b"key-%02d" % index: b"value" for index in range(30)}
# A record's header ends with the type codes of the key and the value. An odd code is TEXT, an even one BLOB.
KEY_TYPE_OFFSET = -2


def test_key_whose_type_became_text_hides_no_row(tmp_path):
    with closing(LedgerDatabase(path := tmp_path / "ledger.db")) as database:
        database.verify_history()
        database.append([], ROWS, [], b"checkpoint")
    original, wrong_reads = path.read_bytes(), []
    for damaged_key in ROWS:
        content = bytearray(original)
        offset = original.index(damaged_key) + KEY_TYPE_OFFSET
        assert content[offset] == 12 + 2 * len(damaged_key)
        content[offset] ^= 1
        path.write_bytes(content)
        with closing(LedgerDatabase(path)) as database, suppress(CorruptDatabaseError):
            database.verify_history()
            for key, value in ROWS.items():
                with suppress(CorruptDatabaseError):
                    if database.read_value(key) != value:
                        wrong_reads.append((damaged_key, key))
    assert wrong_reads == []
