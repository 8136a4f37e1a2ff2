"""Which clients outlive a node's errors. A node that is cut off may serve stale reads only to those that it has."""

import http.client
import itertools
import json
import os
import random
import unittest
from unittest import mock

from faultline_adapter import Adapter, Failed, Pool, Pooled


def failed_from(cause):
    error = Failed("lost")
    error.__cause__ = cause
    return error


class Test(unittest.TestCase):
    def setUp(self):
        """The node has served one read, to the client that is called old."""
        errors = self.errors = {}
        names = iter(["old"])

        class Client:
            def __init__(self, host, port, timeout):
                self.name = next(names, "new")

            def read(self, key):
                if self.name in errors:
                    raise errors[self.name]
                return {"value": self.name}

            def write(self, key):
                raise errors["write"]

        self.adapter = Adapter(Client)
        self.answers("read", 1)

    def answers(self, f, count, timeout_ms=600_000):
        request = {"id": 1, "f": f, "node": "a:1", "key": "k", "timeout_ms": timeout_ms}
        answers = [json.loads(self.adapter.answer(dict(request))) for _ in range(count)]
        return [answer.get("value", answer["outcome"]) for answer in answers]

    def idle(self):
        return [it.client.name for it in self.adapter.pool("a:1").take_all()]

    def test_a_node_that_lets_nobody_in_is_still_read_after_failed_writes_and_refused_reads(self):
        for shut_out in TimeoutError(), Failed("no session"):
            self.setUp()
            self.errors.update(old=Failed("busy"), new=shut_out, write=shut_out)
            self.answers("write", 20)
            self.answers("read", 20)
            del self.errors["old"]
            self.assertEqual(self.answers("read", 4)[-1], "old")

    def test_a_driver_with_one_worker_keeps_a_reader_of_a_node_that_lets_nobody_in(self):
        for shut_out in TimeoutError(), Failed("no session"):
            with mock.patch.dict(os.environ, FAULTLINE_WORKERS="1", FAULTLINE_SPARE_READERS="1"):
                self.setUp()
            self.adapter.client_class.leader = lambda client, nodes: {"leader": None}
            for refusal in {}, {"old": Failed("busy")}:
                self.errors.update(refusal, new=shut_out, write=shut_out)
                for _ in range(10):
                    self.adapter.answer({"id": 1, "f": "leader", "nodes": ["a:1"], "timeout_ms": 600_000})
                    self.answers("write", 2)
                    self.answers("read", 1)
            del self.errors["old"]
            self.assertEqual(self.answers("read", 4)[-1], "old")

    def test_a_dead_reader_that_raises_failed_is_replaced_by_the_first_new_client_that_reads(self):
        self.errors["old"] = Failed("the connection has been lost")
        self.assertEqual((self.answers("read", 4), self.idle()), (["failed", "failed", "new", "new"], ["new"]))

    def test_a_node_that_refuses_every_read_holds_two_clients_and_neither_for_ever(self):
        for max_refusing, held in (3600, ["old", "new"]), (0, []):
            self.setUp()
            self.errors.update(old=Failed("no"), new=Failed("no"))
            self.answers("read", 20)
            with mock.patch("faultline_adapter.MAX_REFUSING", max_refusing):
                self.answers("read", 20)
            self.assertEqual(self.idle(), held)

    def test_a_reader_that_may_still_get_its_reply_is_closed_although_it_raises_failed(self):
        for error, timeout_ms in (Failed("slow"), 0), (failed_from(TimeoutError()), 600_000):
            self.setUp()
            self.errors["old"] = error
            self.assertEqual((self.answers("read", 1, timeout_ms), self.idle()), (["failed"], []))

    def test_an_http_refusal_that_was_left_unread_is_no_damaged_reply(self):
        self.errors["old"] = http.client.ResponseNotReady()
        self.assertEqual(self.answers("read", 2), ["unknown", "new"])

    def test_writes_share_all_but_two_of_the_readers_clients(self):
        pool = Pool()
        for client in range(10):
            pool.put(Pooled(client), is_read=True)
        self.assertEqual(len(list(iter(lambda: pool.take(is_read=False), None))), 8)

    def test_a_client_that_was_asked_who_leads_serves_no_operation(self):
        def leader(client, nodes):
            client.name = "owes a reply"
            return {"leader": None}

        self.adapter.client_class.leader = leader
        for limit in 1, 100:
            self.adapter.pool("a:1").limit = limit
            self.adapter.answer({"id": 1, "f": "leader", "nodes": ["a:1"], "timeout_ms": 600_000})
            self.assertEqual(self.answers("read", 3), ["new"] * 3)

    def test_no_client_is_added_beyond_the_drivers_workers_while_another_is_idle(self):
        chance = random.Random(1)
        for limit, spare in itertools.product(range(1, 6), (0, 1)):
            pool, in_flight, clients = Pool(limit, spare), [], set()
            for step in range(2000):
                if len(in_flight) < limit and chance.random() < 0.5:
                    kind, request = chance.choice(["read", "refused", "write", "leader"]), pool.request()
                    request.__enter__()
                    pooled = pool.take_leader_finder() if kind == "leader" else pool.take(kind != "write")
                    if not pooled:
                        clients.difference_update(pool.make_room())
                        clients.add(pooled := Pooled(step))
                    in_flight.append((kind, request, pooled))
                elif in_flight:
                    kind, request, pooled = in_flight.pop(chance.randrange(len(in_flight)))
                    special = {"leader": pool.put_leader_finder, "refused": pool.put_refused}.get(kind)
                    clients.difference_update(special(pooled) if special else pool.put(pooled, kind == "read"))
                    request.__exit__(None, None, None)
                self.assertLessEqual(len(clients), limit + spare)
