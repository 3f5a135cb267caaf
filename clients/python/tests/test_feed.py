"""Change feeds, against a real cluster."""

import pytest

import puckett
from puckett import Client, FeedBatch, FeedOperation


def read_feed(client: Client, name: str, cursor: str = "") -> FeedBatch:
    batches = list(client.subscribe(name, cursor=cursor, stop_at_present=True))
    return FeedBatch([item for batch in batches for item in batch.transactions], batches[-1].cursor)


def test_feed_delivers_whole_transactions_and_resumes(client: Client, prefix: str) -> None:
    name, binary, counter = prefix.rstrip("/"), prefix + "binary", prefix + "counter"
    client.create_feed(name, prefixes=[prefix])
    operations = [
        puckett.check_absent(binary),
        puckett.put(binary, b"\xff"),
        puckett.put_counter(counter, 0, max=5),
        puckett.add(counter, 2),
    ]
    client.commit(prefix + "1", operations)
    client.commit(prefix + "rejected", operations)
    first = read_feed(client, name)
    expected = [
        FeedOperation("check_absent", binary),
        FeedOperation("put", binary, b"\xff"),
        FeedOperation("put_counter", counter, 0, min=0, max=5),
        FeedOperation("add", counter, delta=2),
    ]
    assert [(item.transaction_id, item.operations) for item in first.transactions] == [(prefix + "1", expected)]

    snapshot = client.open_snapshot()
    client.close_snapshot(snapshot)
    client.commit(prefix + "2", [puckett.delete_row(binary)])
    second = read_feed(client, name, first.cursor)
    assert [item.transaction_id for item in second.transactions] == [prefix + "2"]
    batches = client.subscribe(name, snapshot=snapshot, stop_at_present=True)
    assert [item for batch in batches for item in batch.transactions] == second.transactions
    client.acknowledge_feed(second.cursor)
    assert read_feed(client, name).transactions == []
    with pytest.raises(puckett.FeedExpiredError):
        read_feed(client, name, first.cursor)

    assert [feed.state for feed in client.list_feeds() if feed.name == name] == ["active"]
    client.delete_feed(name)
    with pytest.raises(puckett.FeedNotFoundError):
        read_feed(client, name)
