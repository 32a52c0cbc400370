"""Observes on the disks whether deleted shards return.

A request for such a shard would tell its node of the damage, which the node must find by itself.
"""

from functools import cache

from fedvault.services.storage.shard_files import ShardKey


def list_shard_keys(data_directory):
    return {ShardKey.from_file_name(path.name) for path in data_directory.glob("shards/*/*.shard")}


def list_unrestored_shards(cluster, config, entries, deleted_keys, lying_members=(), stopped_name=None):
    """Describe each of `deleted_keys` that belongs to `entries`, and is not on an active holder's disk.

    The disk of the node `stopped_name` does not count.
    """
    deleted, descriptions = {key._replace(generation=0) for key in deleted_keys}, []
    list_stored_keys = cache(lambda name: list_shard_keys(cluster.get_data_directory(name)))
    for entry in entries:
        for index, node_id in enumerate(entry.holders):
            node, key = config.nodes[node_id], ShardKey.from_blob(entry.blob, index, entry.generations[index])
            if key._replace(generation=0) not in deleted:
                continue
            is_lying = config.node_owners[node_id].name in lying_members
            is_active = node.state == "active" and node.name != stopped_name
            if not is_active or not (is_lying or key in list_stored_keys(node.name)):
                descriptions.append(f"{node.name} ({node.state}): {key.file_name}")
    return descriptions
