"""Tables that use their program's client."""

import gc
import pickle
import signal

import pytest

import pagepool
from examples.demo.pool import Pool
from pagepool import HashTable


def create(client, name):
    return HashTable.create(name, input="keys", writers=1, client=client)


def test_tables_connect_no_client_of_their_own(pool):
    with pagepool.Client(pool.config) as client:
        create(client, "plain").writer(0).finish()
        HashTable.create("records", input="keys", writers=1, fields=[("n", "u1", "or")], client=client)
        assert HashTable.open("plain", input="keys", client=client).count_keys() == 0
        assert HashTable.open_any("records", client=client).fields == [("n", "u1", "or")]
        assert pagepool.Client(pool.config).id == client.id + 1
        with pytest.raises(pagepool.Invalid, match="of its `client`"):
            HashTable.open_any("plain", client=client, config=pool.config)


def test_a_writer_is_taken_over_within_one_client(pool):
    with pagepool.Client(pool.config) as client:
        first = create(client, "taken").writer(0)
        first.add([1], position=1)
        first.flush()
        first.add([1], position=2)
        second = create(client, "taken").writer(0)
        with pytest.raises(pagepool.Conflict):
            first.flush()
        assert second.position == 1
        assert create(client, "taken").look_up_stored([1]).tolist() == [1]


def test_a_writer_outlives_its_table_and_client_and_a_copy_connects_its_own(pool):
    with pagepool.Client(pool.config) as client, create(client, "outlived") as table:
        writer = table.writer(0)
        pickled = pickle.dumps(table)
    del client, table
    gc.collect()
    writer.add([7], position=1)
    writer.finish()
    assert pickle.loads(pickled).look_up([7]).tolist() == [1]


def test_a_takeover_of_the_clients_name_stops_its_tables(pool):
    with pagepool.Client(pool.config, name="task") as old, pagepool.Client(pool.config, name="task") as new:
        table = create(old, "fenced")
        with pytest.raises(pagepool.Invalid, match="fence"):
            pickle.dumps(table)
        writer = table.writer(0)
        writer.add([1], position=1)
        new.take_over_name()
        with pytest.raises((pagepool.Fenced, pagepool.LeaseExpired)):
            writer.flush()
        assert create(new, "fenced").count_keys_stored() == 0


def test_only_the_program_renews_its_lease(workshop):
    servers = "s0", "s1", "s2"
    with Pool(workshop, 3, ["host_lease=1s", "silence=60s"]) as pool, \
            pagepool.Client(pool.config, timeout=60) as client:
        table = create(client, "lapsed")
        writer = table.writer(0)
        writer.add([1], position=1)
        for server in servers:
            pool.signal(server, signal.SIGSTOP)
        try:
            with pytest.raises(pagepool.LeaseExpired):
                writer.flush()
        finally:
            for server in servers:
                pool.signal(server, signal.SIGCONT)
        for call in (writer.flush, table.drop):
            with pytest.raises(pagepool.LeaseExpired):
                call()
        client.renew()
        writer.finish()
        assert table.look_up([1]).tolist() == [1]
