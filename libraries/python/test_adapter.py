"""What `faultline conform` does not reach: acknowledgements, closing, shards, routing and actions."""

import asyncio
import base64
import bz2
import concurrent.futures
import contextlib
import gzip
import http.client
import json
import socket
import ssl
import struct
import subprocess
import sys
import threading
import unittest
import zlib
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

from faultline_adapter import Adapter, Failed, Unknown, received, watch_sockets


def throw(error, cause=None):
    raise error from cause


def read_to_the_end(reply):
    ours, theirs = socket.socketpair()
    with theirs:
        theirs.sendall(reply)
    with ours, ours.makefile("rb") as stream:
        return stream.read()


def cut_off(text):
    return read_to_the_end(text.encode()).decode()


def whole_reply(reply):
    ours, theirs = socket.socketpair()
    with ours, theirs:
        theirs.sendall(reply)
        return ours.recv(len(reply))


def setUpModule():
    watch_sockets()


class Test(unittest.TestCase):
    def setUp(self):
        clients = self.clients = []

        class Client:
            def __init__(self, host, port, timeout):
                self.host, self.events = host, []
                clients.append(self)

            def read(self, key):
                raise Failed("no") if key == "refused" else TimeoutError()

            def write(self, key, value):
                self.events.append(value)

            def dequeue(self, key):
                return {"value": b"m\xff", "receipt": 7}

            def ack(self, key, receipt):
                self.events.append(receipt)

            def leader(self, nodes):
                return {"leaders": {"a": ["a:1", None], "b": [None, "b:1"]}[self.host]}

            def lock_renew(self, key, args, settings):
                self.events.append(args["token"])
                if not args["token"]:
                    raise Failed("no")
                return "done"

            def close(self):
                self.events.append("closed")

            @staticmethod
            def action(name, node, nodes, timeout):
                return {"output": f"{name} {node}"}

        self.adapter = Adapter(Client)

    def ask(self, f, **fields):
        return json.loads(self.adapter.answer(self.adapter.admit({"id": 1, "f": f, "timeout_ms": 60_000, **fields})))

    def test_only_failed_is_certain_and_a_client_that_raised_is_not_used_again(self):
        self.adapter.client_class.delete = self.adapter.client_class.read
        outcomes = [self.ask("delete", node="a:1", key=key)["outcome"] for key in ("refused", "slow")]
        self.assertEqual((outcomes, len(self.clients)), (["failed", "unknown"], 2))

    def test_a_returned_false_is_a_no_and_a_returned_true_is_a_yes(self):
        client = self.adapter.client_class
        for returned, outcome in (False, "unknown"), (True, "ok"), (None, "ok"):
            client.ready = client.write = client.probe = lambda *_, answer=returned, **__: answer
            answers = [
                self.ask("prepare", nodes=["a:1"]),
                self.ask("write", node="a:1", key="k", value="v"),
                self.ask("probe", name="flush", node="a:1", nodes=["a:1"], output=None),
            ]
            self.assertEqual([answer["outcome"] for answer in answers], [outcome] * 3)

    def test_every_request_is_answered_whatever_its_client_raises(self):
        class Unprintable(Exception):
            def __str__(self):
                raise ValueError

        self.adapter.client_class.read = lambda _, key: throw(key)
        self.adapter.client_class.unknown_errors = [KeyError]
        for error in StopIteration(), StopAsyncIteration(), KeyboardInterrupt(), GeneratorExit(), Unprintable():
            self.assertEqual(self.ask("read", node="a:1", key=error)["outcome"], "unreadable", type(error))
        for error in asyncio.CancelledError(), concurrent.futures.CancelledError(), KeyError(), TimeoutError():
            self.assertEqual(self.ask("read", node="a:1", key=error)["outcome"], "unknown", type(error))

    def test_a_pool_of_dead_clients_costs_two_requests_and_timeouts_close_no_other_client(self):
        def fill_the_pool(_, key, value):
            return key and self.ask("write", node="a:1", key=key - 1, value=value) and None

        self.adapter.client_class.write = fill_the_pool
        self.ask("write", node="a:1", key=19, value="v")
        dead = list(self.clients)
        self.adapter.client_class.read = lambda client, key: throw(key) if client in dead else {"value": None}
        for _ in range(5):
            self.assertEqual(self.ask("read", node="a:1", key=TimeoutError(), timeout_ms=0)["outcome"], "unknown")
        outcomes = [self.ask("read", node="a:1", key=ConnectionResetError())["outcome"] for _ in range(3)]
        self.assertEqual(outcomes, ["unknown", "unknown", "ok"])

    def test_a_read_of_no_bytes_is_not_the_end_of_a_connection(self):
        ours, theirs = socket.socketpair()
        self.adapter.client_class.read = lambda _, key: key() or throw(IndexError())
        with ours, theirs:
            for read in lambda: ours.recv(0, socket.MSG_WAITALL), lambda: ours.recv_into(bytearray()):
                self.assertEqual(self.ask("read", node="a:1", key=read)["outcome"], "unreadable")

    def test_a_client_whose_transaction_failed_gets_no_other(self):
        self.adapter.client_class.transaction_txn = lambda *_: throw(Failed("no"))
        for _ in range(2):
            self.ask("transaction-txn", node="a:1", key="k", session=1, args={}, settings={})
        self.assertEqual(len(self.clients), 2)

    def test_a_value_that_the_client_cannot_decode_is_not_merely_unknown(self):
        for read in (lambda _, key: {"value": b"\xff".decode()}, lambda _, key: {"value": object()}):
            self.adapter.client_class.read = read
            self.assertEqual(self.ask("read", node="a:1", key="k")["outcome"], "unreadable")

    def test_damaged_json_is_unreadable_and_json_that_was_cut_off_is_unknown(self):
        self.adapter.client_class.read = lambda _, key: json.loads(cut_off(key))
        whole = '{"a": [{"b": null}, "}]"], "value": "12"}'
        for text in ["unavailable\n", *(whole[:length] for length in range(len(whole)))]:
            self.assertEqual(self.ask("read", node="a:1", key=text)["outcome"], "unknown", text)
        for damage in '"', "\0", "\\":
            self.assertEqual(self.ask("read", node="a:1", key=whole.replace("1", damage))["outcome"], "unreadable")

    def test_json_that_no_cut_can_leave_is_unreadable(self):
        for text in '{"value": "1\n', '{"value": "12"|':
            self.assertEqual(self.outcome_of(lambda text=text: json.loads(cut_off(text))), "unreadable", text)
        whole = json.dumps({"a": [-1.5e-30, True, "\u00e9\U0001f600\\\n"]})
        for text in (whole[:length] for length in range(len(whole))):
            self.assertEqual(self.outcome_of(lambda text=text: json.loads(cut_off(text))), "unknown", text)

    def outcome_of(self, read):
        self.adapter.client_class.read = lambda _, key: read()
        return self.ask("read", node="a:1", key="k")["outcome"]

    def test_an_error_that_nothing_explains_is_unreadable(self):
        class ChecksumError(Exception):
            pass

        for read in (lambda: base64.b64decode("a"), lambda: struct.unpack("i", b"a"), lambda: {}["value"]):
            self.assertEqual(self.outcome_of(read), "unreadable")
        self.assertEqual(self.outcome_of(lambda: throw(ChecksumError())), "unreadable")

    def test_any_error_but_one_of_decoding_says_that_a_node_is_not_ready(self):
        for ready, outcome in ((lambda _: {}["leader"], "unknown"), (lambda _: b"\xff".decode(), "unreadable")):
            self.adapter.client_class.ready = ready
            self.assertEqual(self.ask("prepare", nodes=["a:1"])["outcome"], outcome)

    def test_an_io_error_and_an_error_that_the_client_names_are_unknown(self):
        class StoreError(Exception):
            pass

        for error in Unknown(), RuntimeError("busy"), ConnectionResetError():
            self.assertEqual(self.outcome_of(lambda error=error: throw(error)), "unknown")
        self.assertEqual(self.outcome_of(lambda: throw(StoreError(), cause=TimeoutError())), "unknown")
        self.adapter.client_class.unknown_errors = (StoreError,)
        self.assertEqual(self.outcome_of(lambda: throw(StoreError())), "unknown")

    def test_each_timeout_of_the_standard_library_is_unknown(self):
        before_3_11 = asyncio.TimeoutError, concurrent.futures.TimeoutError
        for error in subprocess.TimeoutExpired("client", 1), *(kind() for kind in before_3_11):
            self.assertEqual(self.outcome_of(lambda error=error: throw(error)), "unknown", repr(error))

    def test_a_parse_error_is_unknown_only_if_the_connection_ended_first(self):
        for reply, outcome in ((b"1x\n", "unreadable"), (b"1x", "unknown"), (b"", "unknown")):
            ours, theirs = socket.socketpair()
            with theirs:
                theirs.sendall(reply)
            with ours, ours.makefile("rb") as stream:
                self.assertEqual(self.outcome_of(lambda stream=stream: int(stream.readline())), outcome)

    def test_a_torn_value_in_a_whole_reply_is_not_taken_for_a_reply_that_was_cut_off(self):
        def outcome(decode, reply):
            ours, theirs = socket.socketpair()
            with theirs:
                theirs.sendall(reply)
            with ours, ours.makefile("rb") as stream:
                return self.outcome_of(lambda: decode(stream.readline().removesuffix(b"\n")))

        packed = gzip.compress(b"12", mtime=0)[:12]
        for decode, torn in (json.loads, b'{"value": "1'), (json.loads, b'["1", '), (gzip.decompress, packed):
            self.assertEqual(outcome(decode, torn + b"\n"), "unreadable", torn)
            self.assertEqual(outcome(decode, torn), "unknown", torn)
        self.assertEqual(outcome(json.loads, bytes(16) + b"\n"), "unreadable")

    def test_a_whole_reply_that_is_no_json_from_its_first_byte_is_unreadable(self):
        for reply in b'z"value": "12"}', b"unavailable", b"\n":
            self.assertEqual(self.outcome_of(lambda reply=reply: json.loads(whole_reply(reply))), "unreadable", reply)

    def test_a_torn_value_is_unreadable_although_another_thread_read_it(self):
        packed = gzip.compress(b"12", mtime=0)[:12]
        with ThreadPoolExecutor() as other:
            for decode, torn in (json.loads, b'{"value": "1'), (gzip.decompress, packed):
                reply = other.submit(whole_reply, torn)
                self.assertEqual(self.outcome_of(lambda d=decode, reply=reply: d(reply.result())), "unreadable", torn)
        self.assertEqual(self.outcome_of(lambda: throw(asyncio.IncompleteReadError(b"1", 2))), "unknown")

    def test_a_decompressors_error_is_no_io_error(self):
        class DecodingError(OSError):
            pass

        damaged = b"x" + bz2.compress(b"12")[1:]
        self.assertEqual(self.outcome_of(lambda: bz2.decompress(whole_reply(damaged))), "unreadable")
        self.assertEqual(self.outcome_of(lambda: throw(DecodingError(), cause=zlib.error())), "unreadable")
        self.assertEqual(self.outcome_of(lambda: throw(DecodingError())), "unknown")
        self.assertEqual(self.outcome_of(lambda: read_to_the_end(b"") or throw(OSError("closed"))), "unknown")

    def test_malformed_http_is_unreadable_whatever_wraps_it_unless_it_was_cut_off(self):
        class LibraryError(OSError):
            pass

        def outcomes(reply, is_cut_off):
            def read():
                ours, theirs = socket.socketpair()
                with ours, theirs, http.client.HTTPResponse(ours) as response:
                    theirs.sendall(reply)
                    if is_cut_off:
                        theirs.close()
                    response.begin()
                    return {"value": int(response.read())}

            def wrapped():
                try:
                    return read()
                except http.client.HTTPException as error:
                    raise LibraryError() from error

            return {self.outcome_of(read), self.outcome_of(wrapped)}

        whole = b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2\r\n12\r\n0\r\n\r\n"
        for damaged in whole.replace(b"\n2\r", b"\nr\r"), whole.replace(b"HTTP", b"\xc8TTP"):
            self.assertEqual(outcomes(damaged, is_cut_off=False), {"unreadable"}, damaged)
        for length in range(whole.index(b"\n0\r") + 2):
            self.assertEqual(outcomes(whole[:length], is_cut_off=True), {"unknown"}, whole[:length])
        self.assertEqual(outcomes(whole, is_cut_off=False), {"ok"})

    def test_a_reply_that_a_reset_or_a_timeout_cut_off_is_no_torn_value(self):
        def outcome(decode, is_reset):
            """Some libraries take a failed read for the connection's end."""
            ours, theirs = socket.socketpair()
            with ours, theirs:
                ours.settimeout(0.01)
                theirs.sendall(b'{"value": "1')
                if is_reset:
                    ours.sendall(b"unread")
                    theirs.close()

                def read():
                    text = ours.recv(100)
                    with contextlib.suppress(OSError):
                        text += ours.recv(100)
                    return decode(text)

                return self.outcome_of(read)

        for decode in json.loads, lambda _: throw(EOFError()):
            self.assertEqual([outcome(decode, is_reset) for is_reset in (True, False)], ["unknown", "unknown"])

    def test_an_eof_error_on_an_open_connection_is_unknown_only_if_something_explains_it(self):
        class Goodbye(EOFError):
            pass

        def outcome(error, cause=None):
            ours, theirs = socket.socketpair()
            with ours, theirs:
                theirs.sendall(b"1")
                return self.outcome_of(lambda: ours.recv(1) and throw(error, cause))

        self.assertEqual(outcome(EOFError(), cause=BrokenPipeError()), "unknown")
        self.assertEqual(outcome(ValueError(), cause=EOFError()), "unreadable")
        self.assertEqual(outcome(Goodbye()), "unreadable")
        self.adapter.client_class.unknown_errors = (Goodbye,)
        self.assertEqual(outcome(Goodbye()), "unknown")

    def test_the_end_of_a_connection_is_no_excuse_for_a_client_that_always_reads_to_it(self):
        for reply, outcome in ((b"1", "ok"), (b"1x", "unreadable"), (b"", "unknown")):
            self.assertEqual(self.outcome_of(lambda reply=reply: {"value": int(read_to_the_end(reply))}), outcome)

    def test_the_end_of_a_connection_is_no_excuse_for_the_reply_on_the_next(self):
        ours, theirs = socket.socketpair()
        with ours, theirs:
            theirs.sendall(b"1x")
            self.assertEqual(self.outcome_of(lambda: int(read_to_the_end(b"") or ours.recv(2))), "unreadable")

    def test_the_end_of_a_connection_is_seen_through_tls(self):
        with ssl.create_default_context().wrap_socket(socket.socket(), server_hostname="a") as link:
            with mock.patch.multiple(link, _sslobj=object(), read=lambda *_: b""):
                self.assertEqual(self.outcome_of(lambda: link.recv(1)[0]), "unknown")

    def test_the_end_of_a_connection_is_seen_through_the_tls_of_asyncio(self):
        """The socket reads only the bytes of the peer's close_notify."""
        link = ssl.create_default_context().wrap_bio(ssl.MemoryBIO(), ssl.MemoryBIO(), server_hostname="a")
        link._sslobj = mock.Mock(read=lambda _: b"")
        ours, theirs = socket.socketpair()
        with ours, theirs:
            theirs.sendall(b'{"value": "1')
            self.assertEqual(self.outcome_of(lambda: json.loads(ours.recv(100) + link.read())), "unknown")

    def test_a_client_that_calls_exit_has_lost_its_reply(self):
        self.adapter.client_class.read = lambda _, key: sys.exit("a bad checksum")
        self.assertEqual(self.ask("read", node="a:1", key="k")["outcome"], "unreadable")

    def test_an_ack_goes_to_its_consumer_and_close_acknowledges_nothing(self):
        first, second = (self.ask("dequeue", node="a:1", key="k") for _ in range(2))
        self.assertEqual(first["value"], "m\xff")
        self.assertEqual(self.ask("ack", node="a:1", key="k", receipt=first["receipt"])["outcome"], "ok")
        self.ask("close")
        self.assertEqual(self.ask("ack", node="a:1", key="k", receipt=second["receipt"])["outcome"], "failed")
        self.assertEqual([client.events for client in self.clients], [[7, "closed"], ["closed"]])

    def test_a_delivery_that_gets_no_ack_is_held_for_the_plans_redelivery(self):
        with mock.patch.dict("os.environ", FAULTLINE_REDELIVERY_MS="700"):
            self.adapter = Adapter(self.adapter.client_class)
        with mock.patch.object(self.adapter.runtime, "call_later") as call_later:
            receipt = self.ask("dequeue", node="a:1", key="k")["receipt"]
        seconds, abandon, argument = call_later.call_args.args
        abandon(argument).result()
        self.assertEqual((seconds, self.clients[-1].events), (0.7, ["closed"]))
        self.assertEqual(self.ask("ack", node="a:1", key="k", receipt=receipt)["outcome"], "failed")

    def test_a_session_keeps_one_client_through_a_certain_failure_until_it_is_disconnected(self):
        for session, token, reply in ((1, 7, "done"), (2, 8, "done"), (1, 0, None), (1, 9, "done")):
            answer = self.ask("lock-renew", node="a:1", key="k", session=session, args={"token": token}, settings={})
            self.assertEqual(answer.get("reply"), reply)
        self.assertEqual([client.events for client in self.clients], [[7, 0, 9], [8]])
        self.assertEqual(self.ask("disconnect", session=1)["outcome"], "ok")
        self.assertEqual(list(self.adapter.sessions), [2])

    def test_a_session_ends_with_a_client_that_may_owe_a_reply(self):
        for session, (cause, timeout_ms) in enumerate(((TimeoutError(), 60_000), (None, 0))):
            self.adapter.client_class.lock_read = lambda *_, cause=cause: throw(Failed("lost"), cause)
            fields = {"node": "a:1", "key": "k", "session": session, "args": {"token": 7}, "settings": {}}
            self.assertEqual(self.ask("lock-read", timeout_ms=timeout_ms, **fields)["error"], "lost")
            self.assertEqual(self.ask("lock-renew", **fields)["error"], "the session has been closed")

    def test_only_a_call_that_does_not_succeed_lists_what_it_received(self):
        def read(client, key, args, settings):
            received(b"v\xff", key=3)
            return throw({"failed": Failed(), "unknown": TimeoutError()}[key]) if key != "ok" else "done"

        self.adapter.client_class.lock_read = read
        values = [{"key": 3, "value": "v\xff"}]
        for outcome, expected in (("failed", values), ("unknown", values), ("ok", None)):
            answer = self.ask("lock-read", node="a:1", key=outcome, session=outcome, args={}, settings={})
            self.assertEqual((answer["outcome"], answer.get("received")), (outcome, expected))

    def test_an_answer_is_copied_before_its_client_can_take_another_request(self):
        buffer = bytearray()

        def fill(client, *arguments, **fields):
            buffer[:] = b"ours"
            return {"value": buffer}

        class Reusing(list):
            """As a pool and as a session's lock, it gives the client to another request at once."""

            def append(self, *arguments):
                buffer[:] = b"another's"

            __enter__ = __exit__ = append

        self.adapter.client_class.read = self.adapter.client_class.lock_read = fill
        self.adapter.sessions[1].lock = Reusing()
        self.adapter.idle["a:1"].put = lambda *_: Reusing().append() or []
        self.assertEqual(self.ask("read", node="a:1", key="k")["value"], "ours")
        answer = self.ask("lock-read", node="a:1", key="k", session=1, args={}, settings={})
        self.assertEqual(answer["reply"], {"value": "ours"})

    def test_each_shards_leader_comes_from_any_node_that_knows(self):
        self.assertEqual(self.ask("leader", nodes=["a:1", "b:1", "down:1"])["leaders"], ["a:1", "b:1"])

    def test_only_a_routing_client_serves_another_nodes_request(self):
        for routes, expected in ((False, 2), (True, 1)):
            self.setUp()
            self.adapter.client_class.routes = routes
            for node in ("a:1", "b:1"):
                self.ask("write", node=node, key="k", value="v")
            self.assertEqual(len(self.clients), expected)

    def test_an_action_needs_no_connection_and_a_missing_probe_never_passes(self):
        self.assertEqual(self.ask("action", name="add", node="c:1", nodes=[])["output"], "add c:1")
        self.assertEqual(self.ask("probe", name="add", node="c:1", nodes=[], output="")["outcome"], "failed")
        self.assertEqual(self.clients, [])

    def test_prepare_asks_every_node_at_once_and_needs_them_all(self):
        all_asked = threading.Barrier(3, timeout=20)
        self.adapter.client_class.ready = lambda client: (all_asked.wait(), client.host == "down" and throw(OSError()))
        for last, outcome in ("c:1", "ok"), ("down:1", "unknown"):
            self.assertEqual(self.ask("prepare", nodes=["a:1", "b:1", last])["outcome"], outcome)

    def test_prepare_gets_a_group_models_settings_only_if_it_takes_them(self):
        self.adapter.client_class.ready = lambda _: None
        for prepare in (
            lambda _, model, keys, redelivery_ms: None,
            lambda _, model, keys, redelivery_ms, settings: None,
            lambda _, **workload: workload["settings"],
        ):
            self.adapter.client_class.prepare = prepare
            answer = self.ask("prepare", nodes=["a:1"], model="set", keys=1, redelivery_ms=1, settings={})
            self.assertEqual(answer, {"id": 1, "outcome": "ok"})
