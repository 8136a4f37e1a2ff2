"""The library as a program, with a blocking client and with one on asyncio."""

import json
import subprocess
import sys
import unittest

PROGRAM = """
import asyncio, time
from faultline_adapter import Failed, received, serve

class Client:
    def __init__(self, host, port, timeout):
        self.host, self.calls = host, 0

    async def ready(self):
        pass

    async def read(self, key):
        self.calls += 1
        await asyncio.sleep(float(key))
        return {"value": str(self.calls)}

    async def delete(self, key):
        reply = asyncio.Future()
        asyncio.get_running_loop().call_soon(reply.cancel)
        await reply

    async def dequeue(self, key):
        return {"value": "m", "receipt": self}

    async def ack(self, key, receipt):
        assert receipt is self

    async def leader(self, nodes):
        await asyncio.sleep(1000 if self.host == "frozen" else 0)
        return {"leader": self.host}

    async def lock_read(self, key, args, settings):
        received(key)
        await asyncio.sleep(0.01)
        raise Failed("no")

    async def write(self, key, value):
        stream = asyncio.StreamReader()
        stream.feed_data(value.encode())
        stream.feed_eof()
        line = await stream.readline()
        await asyncio.sleep(0.01)
        return {"value": line.split()[1]}

serve(Client)
"""


class Threads(unittest.TestCase):
    source = PROGRAM.replace("asyncio.sleep", "time.sleep").replace("async ", "").replace("await ", "")

    def setUp(self):
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        self.program = subprocess.Popen([sys.executable, "-c", self.source], text=True, **pipes)

    def tearDown(self):
        self.program.communicate(timeout=60)
        self.assertEqual(self.program.returncode, 0)

    def send(self, f, **fields):
        print(json.dumps({"id": 0, "f": f, "timeout_ms": 600_000, **fields}), file=self.program.stdin, flush=True)

    def answers(self, count):
        return sorted((json.loads(self.program.stdout.readline()) for _ in range(count)), key=lambda it: it["id"])

    def ask(self, f, **fields):
        self.send(f, **fields)
        return self.answers(1)[0]

    def test_no_request_waits_for_those_that_hang_and_a_client_is_used_again(self):
        for number in range(1, 50):
            self.send("read", id=number, node="a:1", key="1000")
        self.assertEqual([self.ask("read", node="b:1", key="0")["value"] for _ in range(3)], ["1", "2", "3"])

    def test_a_quick_stream_of_requests_is_answered_in_full(self):
        for _ in range(12):
            for number in range(100):
                self.send("read", id=number, node="a:1", key="0")
            self.assertEqual([(it["id"], it["outcome"]) for it in self.answers(100)], [(n, "ok") for n in range(100)])

    def test_a_reply_that_comes_after_the_timeout_is_passed_on(self):
        self.assertEqual(self.ask("read", node="a:1", key="0.1", timeout_ms=10)["value"], "1")

    def test_a_frozen_node_does_not_hide_the_leader(self):
        self.assertEqual(self.ask("leader", nodes=["frozen:1", "b:1"])["leaders"], ["b"])

    def test_an_ack_reaches_its_own_client_until_the_consumers_are_closed(self):
        first, second = (self.ask("dequeue", node="a:1", key="k")["receipt"] for _ in range(2))
        self.assertEqual(self.ask("ack", node="a:1", key="k", receipt=first)["outcome"], "ok")
        self.assertEqual([self.ask("close")["outcome"] for _ in range(2)], ["ok", "ok"])
        self.assertEqual(self.ask("ack", node="a:1", key="k", receipt=second)["outcome"], "failed")

    def test_each_request_reports_the_values_that_it_received(self):
        for number in range(10):
            self.send("lock-read", id=number, node="a:1", key=str(number), session=number % 3, args={}, settings={})
        values = [[it["value"] for it in answer["received"]] for answer in self.answers(10)]
        self.assertEqual(values, [[str(number)] for number in range(10)])


class Tasks(Threads):
    source = PROGRAM

    def test_a_request_that_the_clients_library_cancels_is_unknown(self):
        self.send("delete", id=1, node="a:1", key="k")
        self.send("read", id=2, node="a:1", key="1")
        self.send("read", id=3, node="a:1", key="1")
        self.assertEqual(self.answers(2)[0], {"id": 1, "outcome": "unknown", "error": "CancelledError: "})

    def test_a_reply_that_was_cut_off_excuses_no_other_requests_error(self):
        for number, reply in enumerate(["damaged\n", "cut", "damaged\n"]):
            self.send("write", id=number, node="a:1", key="k", value=reply)
        self.assertEqual([it["outcome"] for it in self.answers(3)], ["unreadable", "unknown", "unreadable"])
