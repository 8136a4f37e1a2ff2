"""Speaks Faultline's adapter protocol on behalf of a client class. It needs no change.

docs/reference/adapters.md lists the methods that the class may have. Call `serve(Client)`, or run this file beside a
client.py. Each line of standard input is a request, and gets a thread, a client to itself and one line of output.
"""

import asyncio
import collections
import concurrent.futures
import contextlib
import gzip
import http.client
import importlib
import json
import os
import queue
import re
import socket
import ssl
import subprocess
import sys
import threading
import time
import uuid
import zlib
from pathlib import Path

OPERATIONS = ("read", "write", "delete", "cas", "read-list", "append", "enqueue", "dequeue")
# A client whose delivery is not acknowledged within this many seconds is closed, so that the store redelivers.
ACK_LIMIT = 30
# The first two are an OSError only since Python 3.11.
TIMEOUTS = (asyncio.TimeoutError, concurrent.futures.TimeoutError, subprocess.TimeoutExpired)
IO_ERRORS = (OSError, http.client.IncompleteRead, asyncio.IncompleteReadError, *TIMEOUTS)
# What the current request's thread has read: `has_received` any bytes, `has_ended` if its last read found the end, and
# `is_lost` if that read found the end or failed. A store that dies or is cut off may leave any prefix of its reply, but
# what ends early with no such read may be a torn value.
connection = threading.local()
# The values that the current request's thread has `received`.
call = threading.local()


class Failed(Exception):
    """The request certainly had no effect, and never will."""


class Unknown(Exception):
    """The store answered with an error, or not at all, and the request may have taken effect."""


class Unreadable(Exception):
    """The store replied, and the reply can't be passed on. It may have been damaged, so the run can't pass."""


def received(value, key=None):
    """Notes a value that the store returned to a group model's call, so that it is judged even if the call then fails.

    Call it in the request's thread. `key` is the key of a transaction that held the value.
    """
    call.received.append(detach({"key": key, "value": value}))


def serve(client_class):
    """Answers requests until standard input ends. Whatever else is printed goes to standard error."""
    answers, lock = os.fdopen(os.dup(1), "w"), threading.Lock()
    os.dup2(2, 1)
    adapter = Adapter(client_class)
    watch_sockets()

    def answer(request):
        line = adapter.answer(request)
        with lock:
            print(line, file=answers, flush=True)

    for line in sys.stdin:
        spawn(answer, adapter.admit(json.loads(line)))


class Session:
    """The one client that serves a sequence of a group model's calls."""

    def __init__(self):
        self.lock = threading.Lock()
        self.client = None
        self.is_closed = False


class Adapter:
    def __init__(self, client_class):
        self.client_class = client_class
        self.idle = collections.defaultdict(list)
        self.unacknowledged = {}
        self.sessions = collections.defaultdict(Session)
        # The kinds of request that read to the end of a connection even when they succeed, as in HTTP/1.0.
        self.read_to_the_end = set()

    def admit(self, request):
        """Finds the request's session. It is called in the order of the requests, so `disconnect` comes last."""
        if "session" in request:
            number, request["session"] = request["session"], self.sessions[request["session"]]
            if request["f"] == "disconnect":
                del self.sessions[number]
        return request

    def answer(self, request):
        """The line that answers `request`. Bytes are passed on one for one, so that Faultline sees any damage."""
        head = {"id": request.pop("id")}
        connection.has_received = connection.has_ended = connection.is_lost = False
        call.received = []
        try:
            fields = self.perform(**request) or {}
            if connection.has_received and connection.has_ended:
                self.read_to_the_end.add(request["f"])
            return encode({**head, "outcome": "ok", **fields})
        except Failed as error:
            outcome, why = "failed", str(error)
        except (Exception, SystemExit) as error:
            outcome, why = "unreadable", f"{type(error).__name__}: {error}"
            if not is_damage(error):
                # An error in `unknown_errors` leaves the run valid; no gain was measured. Empty by default, since any
                # other error may come from a damaged reply, which `unknown` would hide. List the store's own errors,
                # and never a library's base class. See journal/bugs/C-2-undecodable-value.md.
                unknown_errors = getattr(self.client_class, "unknown_errors", ())
                # Any error is how `ready` says no.
                if request["f"] == "prepare" or self.was_cut_off(request) or is_explained(error, unknown_errors):
                    outcome = "unknown"
                else:
                    why += " (if this is no damaged reply, raise Unknown, or list the class in Client.unknown_errors)"
        values = {"received": call.received} if call.received else {}
        return json.dumps({**head, "outcome": outcome, "error": why, **values})

    def was_cut_off(self, request):
        may_be_whole = connection.has_received and request["f"] in self.read_to_the_end
        return connection.has_ended and not may_be_whole

    def perform(self, f, timeout_ms, **fields):
        timeout = timeout_ms / 1000
        if f in ("hello", "prepare", "close", "disconnect"):
            return getattr(self, f)(timeout=timeout, **fields)
        method = f.replace("-", "_")
        if not hasattr(self.client_class, method):
            raise Failed(f"the client has no {method}")
        if "session" in fields:
            return {"reply": self.call_in_session(method, timeout=timeout, **fields)}
        if f in OPERATIONS:
            return self.call(method, timeout=timeout, **fields)
        if f in ("leader", "ack"):
            return getattr(self, f)(timeout=timeout, **fields)
        if f in ("action", "probe"):
            # These get no connection, since the node may be down, as one is that has yet to be added.
            return getattr(self.client_class, f)(timeout=timeout, **fields)
        raise Failed(f"{f} is not supported")

    def hello(self, protocol, timeout):
        return {"models": list(getattr(self.client_class, "models", []))}

    def call_in_session(self, method, session, node, key, args, settings, timeout):
        """The client outlives a certain failure, since it may hold a consumer or a transaction."""
        with session.lock:
            if session.is_closed:
                raise Failed("the session has been closed")
            session.client = session.client or self.connect(node, timeout)
            return detach(getattr(session.client, method)(key, args, settings))

    def disconnect(self, session, timeout):
        """It does not wait, since the session's last call may still be under way."""

        def close_when_idle():
            with session.lock:
                session.is_closed = True
                close(session.client)

        spawn(close_when_idle)

    def prepare(self, nodes, timeout, **workload):
        for node in nodes:
            client = self.connect(node, timeout)
            try:
                if node == nodes[0] and hasattr(client, "prepare"):
                    client.prepare(**workload)
                client.ready()
            finally:
                spawn(close, client)

    def leader(self, nodes, timeout):
        """Asks all the nodes at once, since any may be down or frozen, and takes the first name for each shard."""
        answers, deadline = queue.SimpleQueue(), time.monotonic() + timeout / 2

        def ask(node):
            names = []
            with contextlib.suppress(Exception):
                answer = self.call("leader", node, timeout, nodes=nodes)
                names = answer.get("leaders") or [answer["leader"]]
            answers.put(names)

        for node in nodes:
            spawn(ask, node)
        leaders = {}
        with contextlib.suppress(queue.Empty):
            for _ in nodes:
                for shard, name in enumerate(answers.get(timeout=max(0, deadline - time.monotonic()))):
                    leaders[shard] = leaders.get(shard) or name
                if leaders and all(leaders.values()):
                    break
        return {"leaders": list(leaders.values()) or [None]}

    def ack(self, node, key, receipt, timeout):
        """Goes to the client that made the delivery, which has had no other request since."""
        try:
            client, own_receipt, expiry = self.unacknowledged.pop(receipt)
        except KeyError:
            raise Failed("the consumer has been closed") from None
        expiry.cancel()
        with closed_on_error(client):
            client.ack(key=key, receipt=own_receipt)
        self.pool(node).append(client)

    def close(self, timeout):
        closing = [spawn(self.abandon, receipt) for receipt in list(self.unacknowledged)]
        for clients in list(self.idle.values()):
            with contextlib.suppress(IndexError):
                while True:
                    closing.append(spawn(close, clients.pop()))
        for thread in closing:
            thread.join(timeout)

    def call(self, method, node, timeout, **fields):
        try:
            client = self.pool(node).pop()
        except IndexError:
            client = self.connect(node, timeout)
        with closed_on_error(client):
            answer = getattr(client, method)(**fields)
            receipt = answer.get("receipt") if method == "dequeue" else None
            answer = detach(answer if receipt is None else {**answer, "receipt": None})
        if receipt is not None:
            return {**answer, "receipt": self.await_ack(client, receipt)}
        self.pool(node).append(client)
        return answer

    def await_ack(self, client, own_receipt):
        """The receipt is random, so that one from before a restart of this program matches nothing."""
        receipt = uuid.uuid4().hex
        expiry = threading.Timer(ACK_LIMIT, self.abandon, [receipt])
        self.unacknowledged[receipt] = client, own_receipt, expiry
        expiry.daemon = True
        expiry.start()
        return receipt

    def abandon(self, receipt):
        with contextlib.suppress(KeyError):
            close(self.unacknowledged.pop(receipt)[0])

    def pool(self, node):
        """A client that finds the nodes for itself can take any node's request."""
        # With `routes = True`, one pool of clients serves every node; no gain was measured. Off because bugs show on
        # the nodes that a routing client avoids. Turn it on only if the client's routing can't be turned off. No
        # journal entry covers this option; journal/sabotage.md has the plan's.
        return self.idle[None if getattr(self.client_class, "routes", False) else node]

    def connect(self, node, timeout):
        host, port = node.rsplit(":", 1)
        try:
            return self.client_class(host, int(port), timeout)
        except Exception as error:
            raise Failed(f"connecting: {error}") from error


def is_damage(error):
    """An exit counts as a crash, although in a thread it ends only that thread."""
    if isinstance(error, json.JSONDecodeError):
        text = error.doc.rstrip()
        is_in_last_token = re.fullmatch(r"[-+.\\\w]*", text[error.pos :])
        ends_early = "Unterminated" in error.msg or (is_in_last_token and "Invalid control" not in error.msg)
        return "\0" in text or not (ends_early and connection.is_lost)
    return isinstance(error, (Unreadable, UnicodeError, gzip.BadGzipFile, SystemExit))


def is_explained(error, unknown_errors):
    """Whether something other than a damaged reply is known to have caused `error`.

    A plain RuntimeError is raised on purpose, and so is the same as Unknown. Client libraries wrap their I/O errors.
    """
    if type(error) is RuntimeError or isinstance(error, json.JSONDecodeError):
        return True
    causes = [error]
    while len(causes) < 10 and (cause := causes[-1].__cause__ or causes[-1].__context__):
        causes.append(cause)
    if any(isinstance(cause, (Unknown, unknown_errors)) for cause in causes):
        return True
    return any(map(is_io_error, causes)) and not any(map(is_malformed, causes))


def is_malformed(error):
    """`http.client` raises the same errors for a damaged status line or chunk size as for one that was cut off."""
    if isinstance(error, http.client.HTTPException):
        return not (connection.is_lost or isinstance(error, (OSError, http.client.ImproperConnectionState)))
    return isinstance(error, zlib.error)


def is_io_error(error):
    """Decoders raise EOFError too, and bz2 raises a plain OSError with no number."""
    if isinstance(error, IO_ERRORS) and (type(error) is not OSError or error.errno):
        return True
    return isinstance(error, (EOFError, OSError)) and connection.is_lost


def watch_sockets():
    """Notes the end of each connection, since a simple client fails at that with any error, such as an IndexError."""

    def watched(receive):
        def wrapper(*arguments, **options):
            try:
                received = receive(*arguments, **options)
            except OSError as error:
                if not isinstance(error, (BlockingIOError, ssl.SSLWantReadError)):
                    connection.is_lost = True
                raise
            connection.has_ended = connection.is_lost = not received
            if received:
                connection.has_received = True
            return received

        return wrapper

    for kind in socket.socket, ssl.SSLSocket:
        kind.recv, kind.recv_into = watched(kind.recv), watched(kind.recv_into)
    ssl.SSLObject.read = watched(ssl.SSLObject.read)


def encode(answer):
    try:
        return json.dumps(answer, default=lambda data: data.decode("latin-1"))
    except Exception as error:
        raise Unreadable(f"the client's answer is no JSON: {error}") from error


def detach(answer):
    """Copies an answer, which may hold a buffer that its client reuses for the next request."""
    return json.loads(encode(answer))


@contextlib.contextmanager
def closed_on_error(client):
    """Only a client that succeeded is used again, so a late reply is never taken for another's."""
    try:
        yield
    except Exception:
        spawn(close, client)
        raise


def close(client):
    with contextlib.suppress(Exception):
        client.close()


def spawn(function, *arguments):
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread


if __name__ == "__main__":
    # By name, so that client.py's Failed is the one that is caught.
    importlib.import_module(Path(__file__).stem).serve(importlib.import_module("client").Client)
