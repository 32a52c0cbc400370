"""Steps for a `validator_cluster` that grows from 4 to 10 validators."""

import shutil

from msgspec.structs import replace

from fedvault.formats.governance import AddMember, SetParameters
from tests.support.consortium import create_member, get_key
from tests.support.governance import create_approved_proposal, create_key_rotation
from tests.support.validator_homes import create_validator_home, reserve_address

RESTORED, LATER = (0, 1, 2), tuple(range(3, 10))


async def grow_consortium(cluster):
    """Copy the disks of RESTORED. Then change the key of the fourth founder, and admit 6 members at once."""
    await cluster.stop(*RESTORED)
    for index in RESTORED:
        shutil.copytree(cluster.options[index].data_directory, cluster.directory / f"copy-{index}")
    cluster.start(*RESTORED)
    await cluster.wait_until_ready(0, 1, 2, 3)
    home = cluster.options[3].home
    home.save_secrets("validator", [*home.load_secrets("validator"), get_key(home.name, "validator/0").seed])
    await cluster.submit_record(
        0, create_key_rotation(cluster.consortium, cluster.ledger.head, home.name, "validator")
    )
    changes = [SetParameters(governance_threshold=7)]
    for member in map(create_member, LATER[1:]):
        endpoint = replace(member.validator, address=reserve_address(cluster.stack))
        changes.append(AddMember(replace(member, validator=endpoint)))
        cluster.options.append(
            create_validator_home(cluster.directory, cluster.consortium.genesis, member.name)
        )
    for record in create_approved_proposal(cluster.consortium, cluster.ledger.head, *changes):
        await cluster.submit_record(0, record)
    cluster.endpoints = list(cluster.ledger.head.config.validator_endpoints.values())
    cluster.start(*LATER[1:])
    await wait_for_latest_epoch(cluster, *RESTORED, *LATER)


async def wait_for_latest_epoch(cluster, *indexes):
    await cluster.wait_until_ready(*indexes)
    for index in indexes:
        while (await cluster.get_status(index)).gauges["epoch"] != 2:
            await cluster.wait_until_ready(index)
        await cluster.fetch_blocks(index)


async def restore_disks(cluster, keeps_cache):
    await cluster.stop(*RESTORED)
    for index in RESTORED:
        options = cluster.options[index]
        shutil.rmtree(options.data_directory)
        shutil.copytree(cluster.directory / f"copy-{index}", options.data_directory)
        if not keeps_cache:
            shutil.rmtree(options.bootstrap_path.parent)
