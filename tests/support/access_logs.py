"""Reading the access log from servers' logs."""

import json


def read_events(cluster, message, *names, **expected):
    """Return the access log's lines that have `expected`, from the logs of `names` or of all processes."""
    texts = [cluster.read_log(name) for name in names or cluster.list_names()]
    # A running server may have written only a part of its last line.
    entries = [json.loads(line) for text in texts for line in text.split("\n")[:-1]]
    expected |= {"logger": "fedvault.access", "message": message}
    return [entry for entry in entries if entry.items() >= expected.items()]
