import errno
import json
import shutil
import stat
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from fedvault.adapters.reader import create_spec
from fedvault.errors import DurabilityError, IntegrityError, InvalidInputError
from fedvault.formats.genesis import GenesisFile
from fedvault.founding import ceremony
from fedvault.founding.settings import convert_settings
from fedvault.home.directory import Home, write_json_file
from fedvault.home.identity import (
    create_auditor_home,
    create_inspector_home,
    create_member_home,
    read_public_file,
)
from fedvault.ledger.config_rules import check_config
from fedvault.remote.keyring import Keyring
from fedvault.services.validator import vote_log
from fedvault.services.validator.first_log import initialize_newcomer
from fedvault.shards.keys import wrap_group_secret
from tests.cluster.harness import ADAPTERS, SMALL_MODEL, run_cli

NAMES = ["north", "east", "south", "west"]


def create_home(directory, name):
    addresses = [f"{name}.example:{port}" for port in range(7400, 7404)]
    return create_member_home(directory, name, name, addresses[0], addresses[1], addresses[2:])


def propose_genesis(directory, privacy="masked", **settings):
    organizations = [create_home(directory / name, name) for name in NAMES]
    organizations.append(create_auditor_home(directory / "audit", "audit"))
    if privacy == "masked":
        organizations.append(create_inspector_home(directory / "notary", "notary", "notary.example:7400"))
    table = {"members": [{"name": name} for name in NAMES], "aggregation": {"privacy": privacy}}
    converted = convert_settings(table | settings)
    spec, model = create_spec(SMALL_MODEL)
    draft = ceremony.assemble_draft(organizations, converted, spec, model)
    homes = {item.name: Home(directory / item.name) for item in organizations}
    genesis = ceremony.add_group_keys(draft, homes["audit"])
    approvals = [ceremony.approve_genesis(genesis, homes[name]) for name in NAMES]
    return SimpleNamespace(homes=homes, draft=draft, genesis=genesis, approvals=approvals, model=model)


@pytest.fixture
def founding(tmp_path):
    return propose_genesis(tmp_path)


def replace_config(genesis, **changes):
    return replace(genesis, config=replace(genesis.config, **changes))


def replace_first_member(genesis, **changes):
    first, *others = genesis.config.members
    return replace_config(genesis, members=(replace(first, **changes), *others))


@pytest.mark.parametrize("update_readers", ["auditors", "members"])
@pytest.mark.parametrize(("privacy", "aggregators"), [("masked", NAMES), ("plaintext", NAMES[:3])])
def test_only_readers_open_the_group_keys(tmp_path, update_readers, privacy, aggregators):
    founding = propose_genesis(tmp_path, privacy, update_readers=update_readers)
    genesis_file, readers = ceremony.merge_approvals(founding.genesis, founding.approvals), set()
    for name, home in founding.homes.items():
        ceremony.install_genesis(
            genesis_file, home, founding.model, tmp_path / "data" / name if name in NAMES else None
        )
        for path in home.directory.glob("keys/*decryption.key"):
            for group in ("updates", "models"):
                if Keyring(home, path.stem).unwrap_secret(founding.genesis.config.get_group_key(group)):
                    readers.add((group, name, path.stem))
    common = {("audit", "decryption"), *((name, "aggregator-decryption") for name in aggregators)}
    members = {(name, "decryption") for name in NAMES}
    expected = {("models", *reader) for reader in common | members}
    expected |= {
        ("updates", *reader) for reader in common | (members if update_readers == "members" else set())
    }
    assert readers == expected


def test_keys_are_private_and_absent_from_the_public_file(founding):
    home = founding.homes["north"]
    assert stat.S_IMODE((home.directory / "keys").stat().st_mode) == 0o700
    assert {stat.S_IMODE(path.stat().st_mode) for path in home.directory.glob("keys/*")} == {0o600}
    member = read_public_file(home.directory / "public.json")
    assert member.admin_key == home.load_signing_key("admin").public_key != home.load_secrets("admin")[0]


def test_home_is_never_overwritten_and_an_empty_directory_is_kept(tmp_path):
    inode = tmp_path.stat().st_ino
    member = create_home(tmp_path, "north")
    assert tmp_path.stat().st_ino == inode
    with pytest.raises(InvalidInputError, match="already exists"):
        create_home(tmp_path, "north")
    assert read_public_file(tmp_path / "public.json") == member


@pytest.mark.parametrize("field", ["validator", "submit_key", "decryption_key", "region"])
def test_public_file_with_a_field_of_another_is_refused(founding, tmp_path, field):
    own, other = (json.loads((tmp_path / name / "public.json").read_text()) for name in NAMES[:2])
    own["member"][field] = other["member"][field]
    (tmp_path / "modified.json").write_text(json.dumps(own))
    with pytest.raises(InvalidInputError, match="has not signed"):
        read_public_file(tmp_path / "modified.json")


def test_member_refuses_a_genesis_that_changes_its_entry(founding, tmp_path):
    impostor = create_home(tmp_path / "impostor", "north")
    for field in ("submit_key", "decryption_key", "validator", "aggregator"):
        genesis = replace_first_member(founding.genesis, **{field: getattr(impostor, field)})
        with pytest.raises(IntegrityError, match=f"{field} of north"):
            ceremony.approve_genesis(genesis, founding.homes["north"])


def test_member_refuses_a_wrong_secret_and_an_extra_reader(founding):
    genesis, north = founding.genesis, founding.genesis.config.members[0]
    updates, models = genesis.config.group_keys
    wrong = wrap_group_secret(bytes(32), models.key_id, north.decryption_key)

    def replace_secret(reader_key):
        items = [
            replace(wrong, reader_key=reader_key) if item.reader_key == reader_key else item
            for item in models.wrapped_secrets
        ]
        return updates, replace(models, wrapped_secrets=tuple(items))

    for group_keys, message in (
        (replace_secret(north.decryption_key), "does not match"),
        (replace_secret(genesis.config.members[1].decryption_key), "does not match"),
        (
            (replace(updates, wrapped_secrets=(*updates.wrapped_secrets, wrong)), models),
            "exactly its readers",
        ),
    ):
        with pytest.raises(IntegrityError, match=message):
            ceremony.approve_genesis(replace_config(genesis, group_keys=group_keys), founding.homes["north"])


def test_aggregator_refuses_round_keys_that_the_secret_does_not_give(founding):
    updates, models = founding.genesis.config.group_keys
    home = founding.homes[founding.genesis.config.aggregators[0]]
    for round_keys in (b"", updates.round_keys[:-32] + updates.get_round_key(0)):
        group_keys = replace(updates, round_keys=round_keys), models
        with pytest.raises(IntegrityError, match="does not match"):
            ceremony.approve_genesis(replace_config(founding.genesis, group_keys=group_keys), home)


def test_steps_in_the_wrong_order_or_by_the_wrong_party(founding):
    with pytest.raises(InvalidInputError, match="found keys"):
        ceremony.approve_genesis(founding.draft, founding.homes["north"])
    with pytest.raises(InvalidInputError, match="expected an auditor"):
        ceremony.add_group_keys(founding.draft, founding.homes["north"])
    with pytest.raises(InvalidInputError, match="only members"):
        ceremony.approve_genesis(founding.genesis, founding.homes["audit"])


def test_another_model_is_refused(founding):
    ceremony.check_model(founding.genesis, *create_spec(SMALL_MODEL))
    with pytest.raises(IntegrityError, match="fingerprint"):
        ceremony.check_model(founding.genesis, *create_spec(ADAPTERS / "llama_f32" / "trained"))


def test_every_member_must_approve_the_same_genesis(founding, tmp_path):
    with pytest.raises(IntegrityError, match="from west"):
        ceremony.merge_approvals(founding.genesis, founding.approvals[:3])
    reweighted = replace_first_member(founding.genesis, weight=1000)
    with pytest.raises(IntegrityError, match="north approved the genesis"):
        ceremony.merge_approvals(reweighted, founding.approvals)
    genesis_file = replace(ceremony.merge_approvals(founding.genesis, founding.approvals), genesis=reweighted)
    with pytest.raises(IntegrityError, match="valid approval"):
        ceremony.install_genesis(genesis_file, founding.homes["west"], None, tmp_path / "data")


def test_installation_never_creates_a_second_vote_log(founding, tmp_path):
    genesis_file, home = (
        ceremony.merge_approvals(founding.genesis, founding.approvals),
        founding.homes["west"],
    )
    ceremony.install_genesis(genesis_file, home, founding.model, tmp_path / "first")
    assert any((tmp_path / "first").iterdir())
    with pytest.raises(InvalidInputError, match="once"):
        ceremony.install_genesis(genesis_file, home, founding.model, tmp_path / "second")
    assert not (tmp_path / "second").exists()


def test_installation_in_a_home_that_has_lost_its_genesis_creates_no_vote_log(founding, tmp_path):
    genesis_file, home = (
        ceremony.merge_approvals(founding.genesis, founding.approvals),
        founding.homes["west"],
    )
    ceremony.install_genesis(genesis_file, home, founding.model, tmp_path / "first")
    (home.directory / "genesis.json").unlink()
    ceremony.install_genesis(genesis_file, home, founding.model, tmp_path / "second")
    assert not (tmp_path / "second" / "votes.log").exists()


def test_installation_can_be_repeated_after_a_full_disk(founding, tmp_path, monkeypatch):
    def fail_write(path, data):
        raise OSError(errno.ENOSPC, "No space left on device")

    genesis_file, home = (
        ceremony.merge_approvals(founding.genesis, founding.approvals),
        founding.homes["west"],
    )
    with monkeypatch.context() as patch, pytest.raises(DurabilityError, match="No space"):
        patch.setattr(vote_log, "write_file", fail_write)
        ceremony.install_genesis(genesis_file, home, founding.model, tmp_path / "data")
    ceremony.install_genesis(genesis_file, home, founding.model, tmp_path / "data")
    assert vote_log.VoteLog(tmp_path / "data").read_entries() == []


@pytest.mark.parametrize("uses_command", [False, True])
def test_newcomer_gets_one_first_vote_log(founding, tmp_path, uses_command):
    create_home(tmp_path / "newcomer", "newcomer")
    write_json_file(tmp_path / "newcomer" / "genesis.json", GenesisFile(founding.genesis, {}))
    for name, expected_status, expected_entries in (("first", 0, []), ("second", 2, None)):
        (directory := tmp_path / name).mkdir()
        if uses_command:
            options = "--home", tmp_path / "newcomer", "--data-directory", directory
            run_cli("validator", "init", *options, expected_status=expected_status)
        else:
            initialize_newcomer(Home(tmp_path / "newcomer"), directory)
        assert vote_log.VoteLog(directory).read_entries() == expected_entries


def test_start_from_a_copy_of_only_the_keys_names_the_missing_vote_log(founding, tmp_path, caplog):
    create_home(tmp_path / "newcomer", "newcomer")
    write_json_file(tmp_path / "newcomer" / "genesis.json", GenesisFile(founding.genesis, {}))
    (tmp_path / "newcomer" / "unused-validator-key").unlink()
    (directory := tmp_path / "data").mkdir()
    initialize_newcomer(Home(tmp_path / "newcomer"), directory)
    assert vote_log.VoteLog(directory).read_entries() is None
    assert "fedvault validator init" in caplog.text


def test_start_with_a_recovery_order_creates_no_first_vote_log(founding, tmp_path):
    create_home(tmp_path / "newcomer", "newcomer")
    write_json_file(tmp_path / "newcomer" / "genesis.json", GenesisFile(founding.genesis, {}))
    (directory := tmp_path / "data").mkdir()
    run_cli("validator", "recover", "--data-directory", directory)
    initialize_newcomer(Home(tmp_path / "newcomer"), directory)
    assert vote_log.VoteLog(directory).read_entries() is None


def test_founder_gets_no_vote_log_from_a_start(founding, tmp_path):
    home = founding.homes["west"]
    write_json_file(home.directory / "genesis.json", GenesisFile(founding.genesis, {}))
    (tmp_path / "data").mkdir()
    initialize_newcomer(home, tmp_path / "data")
    assert not any((tmp_path / "data").iterdir())


def test_members_approve_only_group_keys_that_an_auditor_has_signed(founding, tmp_path):
    shutil.copytree(tmp_path / "audit", tmp_path / "impostor")
    Home(tmp_path / "impostor").create_secret("admin")
    with pytest.raises(IntegrityError, match="no auditor"):
        ceremony.create_proposal(founding.draft, Home(tmp_path / "impostor"))
    signed, path = ceremony.create_proposal(founding.draft, founding.homes["audit"]), tmp_path / "proposal"
    options = "--home", tmp_path / "west", "--model", SMALL_MODEL, "--output", tmp_path / "approval"
    for proposal in (GenesisFile(founding.genesis, {}), replace(signed, genesis=founding.genesis)):
        write_json_file(path, proposal)
        assert "no auditor" in run_cli("found", "approve", path, *options, expected_status=1).stderr
        assert not (tmp_path / "approval").exists()
    write_json_file(path, signed)
    run_cli("found", "approve", path, *options)


def test_installation_can_be_repeated_after_it_refuses_another_validators_directory(founding, tmp_path):
    genesis_file = ceremony.merge_approvals(founding.genesis, founding.approvals)
    ceremony.install_genesis(genesis_file, founding.homes["north"], founding.model, tmp_path / "first")
    with pytest.raises(InvalidInputError):
        ceremony.install_genesis(genesis_file, founding.homes["west"], founding.model, tmp_path / "first")
    ceremony.install_genesis(genesis_file, founding.homes["west"], founding.model, tmp_path / "second")
    assert (tmp_path / "second" / "votes.log").exists()


def test_invalid_keys_and_addresses_are_refused(founding):
    north, east = founding.genesis.config.members[:2]
    for changes, message in (
        ({"submit_key": (1).to_bytes(32, "little")}, "prime order"),
        ({"decryption_key": bytes(32)}, "large order"),
        ({"decryption_key": east.decryption_key[:31] + bytes([east.decryption_key[31] | 128])}, "canonical"),
        ({"client_key": east.validator.public_key}, "same public key"),
        ({"validator": replace(north.validator, address=east.validator.address.upper())}, "same address"),
        ({"validator": replace(north.validator, address="north.example")}, "HOST:PORT"),
    ):
        with pytest.raises(InvalidInputError, match=message):
            check_config(replace_first_member(founding.genesis, **changes).config)
