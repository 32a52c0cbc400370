import pytest

from fedvault.adapters.reader import create_spec
from fedvault.errors import InvalidInputError
from fedvault.formats.blobs import Code
from fedvault.founding.settings import read_settings
from fedvault.home.identity import read_public_file
from fedvault.local_cluster.creation import create_cluster
from fedvault.local_cluster.directory import ClusterDirectory
from tests.cluster.harness import SMALL_MODEL, run_cli

MEMBERS = "".join(f'[[members]]\nname = "{name}"\n' for name in ("north", "east", "south", "west"))
LIGHT_MEMBERS = MEMBERS.replace('"\n[[', '"\nweight = 1\n[[')
PLAINTEXT = 'aggregation.privacy = "plaintext"\n'
COMPLETE = """
name = "fulmar"
update_readers = "members"
[rounds]
deadline_seconds = 90
close_early = false
grace_seconds = 0
min_updates = 2
[aggregation]
privacy = "plaintext"
rule = "trimmed_mean"
aggregators = ["west", "north"]
threshold = 2
[governance]
threshold = 4
[storage]
data_shards = 3
parity_shards = 2
node_capacity_bytes = 8000000000000
lost_after_seconds = 2.5
"""


def create_genesis(tmp_path, text, encoding="utf-8"):
    (tmp_path / "consortium.toml").write_bytes(text.encode(encoding))
    settings = read_settings(tmp_path / "consortium.toml")
    return create_cluster(tmp_path / "cluster", settings, *create_spec(SMALL_MODEL), 20000)


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("", ("masked", ("north", "east", "south", "west"), 3, ["inspector-0"])),
        (PLAINTEXT, ("plaintext", ("north", "east", "south"), 2, [])),
    ],
)
def test_defaults(tmp_path, text, expected):
    config = create_genesis(tmp_path, text + MEMBERS).config
    assert (config.rule, config.update_readers) == ("scaled_clipped_mean", "auditors")
    rounds, inspectors = config.rounds, list(config.active_inspectors)
    assert (rounds.privacy, config.aggregators, config.aggregator_threshold, inspectors) == expected
    assert (rounds.deadline_seconds, rounds.close_early, rounds.grace_seconds, rounds.min_updates) == (
        600,
        True,
        30,
        3,
    )
    assert config.storage.code == Code(8, 4)
    assert list(config.nodes) == list(range(16))


def test_every_key_takes_effect_in_a_file_saved_on_windows(tmp_path):
    text = COMPLETE + LIGHT_MEMBERS + 'region = "São Paulo"\nweight = 7815\nstorage_nodes = 1\n'
    genesis = create_genesis(tmp_path, text.replace("\n", "\r\n"), "utf-8-sig")
    config, west = genesis.config, genesis.config.members_by_name["west"]
    assert (genesis.name, config.update_readers, config.rule) == ("fulmar", "members", "trimmed_mean")
    rounds, storage = config.rounds, config.storage
    assert (rounds.deadline_seconds, rounds.close_early, rounds.grace_seconds, rounds.min_updates) == (
        90,
        False,
        0,
        2,
    )
    assert (config.aggregators, config.aggregator_threshold, config.governance_threshold) == (
        ("west", "north"),
        2,
        4,
    )
    assert (storage.code, storage.node_capacity_bytes, storage.lost_after_seconds) == (
        Code(3, 2),
        8 * 10**12,
        2.5,
    )
    assert (west.region, west.weight, len(west.storage_nodes)) == ("São Paulo", 7815, 1)


@pytest.mark.parametrize(
    ("aggregation", "expected"),
    [
        ('"members"', (True, 3)),
        (list("abcdefg"), (False, 4)),
        (f"{list('abcdefg')}\nthreshold = 3", (False, 3)),
    ],
)
def test_threshold_of_seven_aggregators(tmp_path, aggregation, expected):
    members = "".join(f'[[members]]\nname = "{name}"\n' for name in "abcdefg")
    config = create_genesis(tmp_path, f"[aggregation]\naggregators = {aggregation}\n{members}").config
    assert config.aggregators == tuple("abcdefg")
    assert (config.members_aggregate, config.aggregator_threshold) == expected


def test_each_aggregator_machine_is_a_process_with_the_aggregator_key(tmp_path):
    text = f'[aggregation]\naggregators = "members"\n{MEMBERS}aggregator_machines = 3\nlink_mbit = 200\n'
    config = create_genesis(tmp_path, text).config
    assert config.link_rates == {"north": 1000, "east": 1000, "south": 1000, "west": 200}
    processes = ClusterDirectory(tmp_path / "cluster").select_processes()
    assert (len({process.address for process in processes}), len(processes)) == (4 + 3, 4 * 6 + 3)
    assert processes.pop().name == "inspector-0"
    assert [(process.name, process.key_name, process.machine_index) for process in processes[-3:]] == [
        ("west-aggregator", "aggregator", 0),
        ("west-aggregator-1", "aggregator", 1),
        ("west-aggregator-2", "aggregator", 2),
    ]


@pytest.mark.parametrize(
    ("text", "expected_phrases"),
    [
        (
            "[rounds]\ndeadline_second = 5\n" + MEMBERS,
            ["rounds.deadline_second", "did you mean deadline_seconds"],
        ),
        ('[rounds]\ndeadline_seconds = "10x"\n' + MEMBERS, ["rounds.deadline_seconds", "10m"]),
        ("[rounds]\ndeadline_seconds = 10m\n" + MEMBERS, ["line 2", "needs quotes"]),
        ("[rounds]\nmin_updates = 3\nMin-Updates = 4\n" + MEMBERS, ["rounds.min_updates", "twice"]),
        ('[rounds]\nmin_updates = "2.5"\n' + MEMBERS, ["rounds.min_updates", "int"]),
        ('[rounds]\nmin_updates = "3m"\n' + MEMBERS, ["rounds.min_updates", "a number"]),
        ('[rounds]\nmin_updates = "null"\n' + MEMBERS, ["rounds.min_updates", "a number"]),
        ('[rounds]\nclose_early = "maybe"\n' + MEMBERS, ["rounds.close_early", "true or false"]),
        ('[storage]\nnode_capacity_bytes = "2T"\n' + MEMBERS, ["storage.node_capacity_bytes", "2TiB"]),
        (MEMBERS + 'link_mbit = "100MB/s"\n', ["members[3].link_mbit", "200Mbit"]),
        (MEMBERS + 'weight = "7,815"\n', ["members[3].weight", "a number"]),
        ("[rounds]\ndeadline_seconds = 0\n" + MEMBERS, ["rounds.deadline_seconds", "more than 0"]),
        ("[rounds]\ndeadline_seconds = nan\n" + MEMBERS, ["rounds.deadline_seconds"]),
        ("[rounds]\nmin_updates = 5\n" + MEMBERS, ["rounds.min_updates", "1 to 4"]),
        ('[aggregation]\nrule = "median"\n' + MEMBERS, ["aggregation.rule", "clipped_mean, mean"]),
        ("[aggregation]\nthreshold = 1\n" + MEMBERS, ["aggregation.threshold", "3 to 4"]),
        ("[aggregation]\nthreshold = 2\n" + MEMBERS, ["all members aggregate by default", '"plaintext"']),
        ('[aggregation]\naggregators = ["nord"]\n' + MEMBERS, ["aggregation.aggregators", "nord"]),
        (
            '[aggregation]\naggregators = "all"\n' + MEMBERS,
            ["aggregation.aggregators", '"members" or a list'],
        ),
        (MEMBERS + "link_mbit = 0\n", ["members[3].link_mbit", ">= 1"]),
        (MEMBERS + "aggregator_machines = 17\n", ["members[3].aggregator_machines", "<= 16"]),
        (
            MEMBERS + 'aggregator_machines = 2\n[[members]]\nname = "west-aggregator-1"\n',
            ["west-aggregator-1", "distinct"],
        ),
        ("[aggregation]\naggregators = []\n" + MEMBERS, ["aggregation.aggregators"]),
        (
            '[aggregation]\naggregators = ["west", "west"]\n' + MEMBERS,
            ["aggregation.aggregators", "distinct"],
        ),
        ("[governance]\nthreshold = 2\n" + MEMBERS, ["governance.threshold", "3 to 4"]),
        ("[storage]\ndata_shards = 13\n" + MEMBERS, ["storage.data_shards", "16"]),
        ("[storage]\nparity_shards = 0\n" + MEMBERS, ["storage.parity_shards", ">= 1"]),
        ('update_readers = "all"\n' + MEMBERS, ["update_readers", "auditors, members"]),
        (MEMBERS + "weight = 0\n", ["members[3].weight", ">= 1"]),
        (MEMBERS + "weight = 5\n", ["members.weight is missing for north, east, south"]),
        (LIGHT_MEMBERS + "weight = 7815\n", ["the update of west", "accept_exposed_updates"]),
        (
            PLAINTEXT + "[rounds]\nmin_updates = 2\n" + LIGHT_MEMBERS + "weight = 7815\n",
            ["the update of west from"],
        ),
        (MEMBERS + "wieght = 2\n", ["members[3].wieght", "did you mean weight"]),
        (MEMBERS + 'region = "Region-A"\n', ["Region-A", "region-a"]),
        (MEMBERS + 'region = ""\n', ["region of west"]),
        (MEMBERS + "[[members]]\nweight = 2\n", ["members[4]", "name"]),
        (MEMBERS + '[[members]]\nname = "North"\n', ["members[0].name", "members[4].name"]),
        (MEMBERS + '[[members]]\nname = "../escape"\n', ["members[4].name", "letters"]),
        (MEMBERS + '[[members]]\nname = "<b>bold</b>"\n', ["members[4].name", "letters"]),
        (MEMBERS + '[[members]]\nname = "auditor-0"\n', ["auditor-0", "distinct"]),
        (MEMBERS + '[[members]]\nname = "north-validator"\n', ["north-validator", "distinct"]),
        (MEMBERS.replace('[[members]]\nname = "west"\n', ""), ["3", "at least 4"]),
        (MEMBERS + "weight = \n", ["consortium.toml", "line 9"]),
        ("", ["members"]),
    ],
)
def test_mistake_is_named_and_nothing_is_written(tmp_path, text, expected_phrases):
    with pytest.raises(InvalidInputError) as caught:
        create_genesis(tmp_path, text)
    assert [phrase for phrase in expected_phrases if phrase not in str(caught.value)] == []
    assert [path.name for path in tmp_path.iterdir()] == ["consortium.toml"]


def test_other_encoding_is_named(tmp_path):
    with pytest.raises(InvalidInputError, match="expected UTF-8"):
        create_genesis(tmp_path, MEMBERS + 'region = "São Paulo"', "cp1252")


@pytest.mark.parametrize("encoding", ["utf-8", "utf-16", "utf-16-be"])
@pytest.mark.parametrize(
    ("canonical", "typed"),
    [
        ("deadline_seconds = 90", 'deadline_seconds = "90"'),
        ("deadline_seconds = 90", 'Deadline-Seconds = " 1m 30S"'),
        ("deadline_seconds = 90", 'deadline_seconds = "1.5 minutes"'),
        ("lost_after_seconds = 2.5", 'lost_after_seconds = "2500ms"'),
        ("close_early = false", 'close_early = "No"'),
        ("close_early = false", "close_early = 0"),
        ("[rounds]", "[Rounds]"),
        ("8000000000000", '"8TB"'),
        ("8000000000000", '"7812500000 KiB"'),
        ("8000000000000", "8e12"),
        ('"members"', '"MEMBERS"'),
        ('"trimmed_mean"', '"Trimmed-Mean"'),
        ('["west", "north"]', '["west ", " north"]'),
        ("link_mbit = 2500", 'link_mbit = "2.5 Gbit/s"'),
        ("steps = 20", 'STEPS = "20"'),
        ("momentum = 0.5", 'momentum = ".5"'),
        ('region = "eu"', 'region = "eu "'),
        ('["trainer", "storage"]', '"Trainer, STORAGE"'),
    ],
)
def test_other_spelling_gives_the_same_settings(tmp_path, canonical, typed, encoding):
    text = COMPLETE + "[plan]\nsteps = 20\nmomentum = 0.5\n" + MEMBERS
    text += 'link_mbit = 2500\nregion = "eu"\nroles = ["trainer", "storage"]\n'
    assert text.count(canonical) == 1
    (tmp_path / "canonical.toml").write_text(text)
    (tmp_path / "typed.toml").write_text(text.replace(canonical, typed), encoding)
    assert read_settings(tmp_path / "typed.toml") == read_settings(tmp_path / "canonical.toml")


def test_found_member_strips_its_region_or_refuses_it_before_it_creates_keys(tmp_path):
    command = ["found", "member", "--name", "north", "--role", "Trainer", "--home", tmp_path / "home"]
    assert "region" in run_cli(*command, "--region", "eu\twest", expected_status=2).stderr
    assert not list(tmp_path.iterdir())
    run_cli(*command, "--region", "eu-west ", "--timeout", "10m")
    path = tmp_path / "home" / "public.json"
    path.write_text(path.read_text(), "utf-16")
    member = read_public_file(path)
    assert (member.region, member.roles) == ("eu-west", ("trainer",))


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        (PLAINTEXT + "[rounds]\nmin_updates = 2\n" + MEMBERS, ["north", "east", "south", "west"]),
        ("[aggregation]\naccept_exposed_updates = true\n" + LIGHT_MEMBERS + "weight = 7815\n", ["west"]),
    ],
)
def test_founding_names_the_updates_that_explicit_settings_expose(tmp_path, text, expected):
    (path := tmp_path / "consortium.toml").write_text(text)
    result = run_cli(
        "cluster", "init", tmp_path / "cluster", "--config", path, "--model", SMALL_MODEL, "--json"
    )
    assert result.json["exposed_members"] == expected
    assert f"can recover the update of {', '.join(expected)}" in result.stderr
