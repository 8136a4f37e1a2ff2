"""Speaks Faultline's adapter protocol on behalf of a client class. It needs no change.

docs/reference/adapters.md lists the methods that the class may have. Call `serve(Client)`, or run this file beside a
client.py. Each line of standard input is a request, and gets a client to itself and one line of output.

A class whose `ready` is `async` is served on one event loop, and any other in threads. `Adapter` is written once for
both, as coroutines. In a thread they never suspend, since whatever they await blocks instead.
"""

import asyncio
import collections
import concurrent.futures
import contextlib
import contextvars
import gzip
import http.client
import importlib
import inspect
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
from collections.abc import AsyncIterator, Callable, Coroutine, Iterable, Iterator
from pathlib import Path
from typing import Any

OPERATIONS = ("read", "write", "delete", "cas", "read-list", "append", "enqueue", "dequeue")
READS = ("read", "read_list")
# The models whose sessions have state, such as a consumer, and so keep their client after an error.
STATEFUL_MODELS = ("lock_", "log_", "watch_", "weak_reads_")
# The first two are an OSError only since Python 3.11.
TIMEOUTS = (asyncio.TimeoutError, concurrent.futures.TimeoutError, subprocess.TimeoutExpired)
IO_ERRORS = (OSError, http.client.IncompleteRead, asyncio.IncompleteReadError, *TIMEOUTS)
# A client library may cancel its requests when their connection closes.
CANCELLATIONS = (asyncio.CancelledError, concurrent.futures.CancelledError)
# A pool's shared clients are closed once so many in a row have failed without waiting for their timeout.
DEAD_POOL_FAILURES = 2
# So many of a node's idle clients serve only reads. Each driver has its own, and a store may limit its connections.
RESERVED_READERS = 2
# A reader that has raised nothing but Failed for so many seconds is closed, since its connection may be dead.
MAX_REFUSING = 60
IMMUTABLE = frozenset((str, bytes, int, bool, type(None)))
ENCODER = json.JSONEncoder(default=lambda data: data.decode("latin-1"))
# Above this many requests a second, the threads share one core.
BUSY_RATE = 500
LONGEST_REQUEST = 1 << 30
current = contextvars.ContextVar("exchange", default=None)


class Failed(Exception):
    """The request certainly had no effect, and never will."""


class Unknown(Exception):
    """The store answered with an error, or not at all, and the request may have taken effect."""


class Unreadable(Exception):
    """The store replied, and the reply can't be passed on. It may have been damaged, so the run can't pass."""


def received(value, key=None):
    """Notes a value that the store returned to a group model's call, so that it is judged even if the call then fails.

    Call it in the request's thread or task. `key` is the key of a transaction that held the value.
    """
    current.get().received.append(detach({"key": key, "value": value}))


def serve(client_class):
    """Answers requests until standard input ends. Whatever else is printed goes to standard error."""
    answers = os.fdopen(os.dup(1), "w")
    os.dup2(2, 1)
    adapter = Adapter(client_class)
    adapter.runtime.serve(adapter, answers)


class Exchange:
    """What one request has read. A store that dies or is cut off may leave any prefix of its reply, but what ends early
    with no read that found the end may be a torn value."""

    has_received = False  # any bytes
    has_ended = False  # if its last read found the end
    is_lost = False  # if that read found the end or failed

    def __init__(self) -> None:
        self.thread = threading.get_ident()
        self.received: list[dict] = []

    def note_read(self, has_bytes: bool, has_ended: bool) -> None:
        self.has_received |= has_bytes
        self.has_ended = self.is_lost = has_ended


class Threads:
    """Gives each request a thread to itself, and keeps the threads, since starting one costs more than most requests."""

    Lock = staticmethod(threading.Lock)

    def __init__(self) -> None:
        self.idle: list[queue.SimpleQueue] = []
        self.expiries: queue.SimpleQueue = queue.SimpleQueue()
        self.cores: set[int] = set()
        self.start(self.expire)

    def serve(self, adapter: "Adapter", answers: Any) -> None:
        lock = threading.Lock()

        def answer(request: dict) -> None:
            line = adapter.answer(request) + "\n"
            with lock:
                answers.write(line)
                answers.flush()

        watch_sockets()
        since = time.monotonic()
        for count, line in enumerate(sys.stdin, 1):
            self.start(answer, adapter.admit(json.loads(line)))
            if count % BUSY_RATE == 0:
                self.choose_cores(is_busy=time.monotonic() - since < 1)
                since = time.monotonic()

    def choose_cores(self, is_busy: bool) -> None:
        """Passing the interpreter's lock between cores costs as much as the request. The calling thread stays free to
        move, so the others follow it to a core that the kernel found idle."""
        core = int(Path("/proc/thread-self/stat").read_text().rsplit(")", 1)[1].split()[36])
        self.cores = {core} if is_busy else os.sched_getaffinity(0)

    def start(self, function: Callable, *arguments: Any) -> None:
        try:
            inbox = self.idle.pop()
        except IndexError:
            inbox = queue.SimpleQueue()
            threading.Thread(target=self.work, args=[inbox], daemon=True).start()
        inbox.put((function, arguments))

    def work(self, inbox: queue.SimpleQueue) -> None:
        cores: set[int] = set()
        for function, arguments in iter(inbox.get, None):
            if cores != self.cores:
                with contextlib.suppress(OSError):
                    os.sched_setaffinity(0, cores := self.cores)
            function(*arguments)
            self.idle.append(inbox)

    def spawn(self, coroutine: Coroutine) -> concurrent.futures.Future:
        future: concurrent.futures.Future = concurrent.futures.Future()
        self.start(lambda: future.set_result(finish(coroutine)))
        return future

    async def wait(self, futures: Iterable, **options: Any) -> tuple:
        return concurrent.futures.wait(futures, **options)

    async def result(self, returned: Any) -> Any:
        return returned

    @contextlib.asynccontextmanager
    async def holding(self, lock: Any) -> AsyncIterator[None]:
        with lock:
            yield

    def call_later(self, seconds: float, function: Callable, receipt: str) -> None:
        self.expiries.put((time.monotonic() + seconds, function, receipt))

    def expire(self) -> None:
        for due, function, receipt in iter(self.expiries.get, None):
            time.sleep(max(0, due - time.monotonic()))
            function(receipt)


class Tasks:
    """Gives each request a task on one event loop."""

    Lock = asyncio.Lock

    def __init__(self) -> None:
        # The loop's own references to its tasks are weak.
        self.running: set[asyncio.Task] = set()

    def serve(self, adapter: "Adapter", answers: Any) -> None:
        unsent: list[str] = []

        def flush() -> None:
            print("\n".join(unsent), file=answers, flush=True)
            unsent.clear()

        async def answer(request: dict) -> None:
            unsent.append(await adapter.respond(request))
            if len(unsent) == 1:
                asyncio.get_running_loop().call_soon(flush)

        async def read() -> None:
            lines = asyncio.StreamReader(LONGEST_REQUEST)
            await asyncio.get_running_loop().connect_read_pipe(lambda: asyncio.StreamReaderProtocol(lines), sys.stdin)
            while line := await read_line(lines):
                self.spawn(answer(adapter.admit(json.loads(line.decode()))))

        read_line = asyncio.StreamReader.readline
        watch_streams()
        asyncio.run(read())

    def spawn(self, coroutine: Coroutine) -> asyncio.Task:
        task = asyncio.create_task(coroutine)
        self.running.add(task)
        task.add_done_callback(self.running.discard)
        return task

    async def wait(self, tasks: Iterable, **options: Any) -> tuple:
        return await asyncio.wait(tasks, **options) if tasks else (set(), set())

    async def result(self, returned: Any) -> Any:
        """Nothing is cancelled, since a client that hangs at a damaged reply must not look like a silent store."""
        return await returned if inspect.isawaitable(returned) else returned

    def holding(self, lock: asyncio.Lock) -> asyncio.Lock:
        return lock

    def call_later(self, seconds: float, function: Callable, receipt: str) -> None:
        asyncio.get_running_loop().call_later(seconds, function, receipt)


class Session:
    """The one client that serves a sequence of a group model's calls."""

    def __init__(self, lock: Any) -> None:
        self.lock = lock
        self.client = None
        self.is_closed = False


class Pooled:
    """A client, and how its requests have ended."""

    has_served = False
    refusing_since: float | None = None

    def __init__(self, client: Any) -> None:
        self.client = client


class Pool:
    """One node's idle clients. The methods that return a list return the clients that are to be closed.

    A node that is cut off may let no new client in, and serve stale reads to those that it has. So the latest readers get
    no write, which would lose them to a timeout, and they outlive a refusal. But a store may allow no more connections than
    the plan has workers, so no client is added beyond `limit` while another is idle, but for `spare_readers`.

    A client that was asked who leads serves no operation afterwards. It may have answered "nobody" at a timeout, and still
    owe the store's reply.
    """

    def __init__(self, limit: int = sys.maxsize, spare_readers: int = 0) -> None:
        self.lock = threading.Lock()
        self.limit = limit
        self.spare_readers = spare_readers
        self.in_use = 0
        self.leader_finders: list[Pooled] = []
        self.shared: list[Pooled] = []
        self.readers: list[Pooled] = []
        self.refused: list[Pooled] = []
        self.failures = 0
        self.is_turn_of_refused = False

    @contextlib.contextmanager
    def request(self) -> Iterator[None]:
        """Counts a request, and so its client, while it is in flight."""
        with self.lock:
            self.in_use += 1
        try:
            yield
        finally:
            with self.lock:
                self.in_use -= 1

    def is_full(self) -> bool:
        """Whether a new client for the latest request would exceed the limit."""
        return self.in_use + sum(map(len, (self.shared, self.readers, self.refused, self.leader_finders))) > self.limit

    def can_give_up_a_reader(self) -> bool:
        """Those that were refused may be dead, so they don't stand in for one that serves."""
        return self.is_full() and len(self.readers) > self.spare_readers

    def make_room(self) -> list[Pooled]:
        """For a new client."""
        with self.lock:
            has_other_reader = len(self.readers) + len(self.refused) > self.spare_readers
            spare = self.leader_finders or (self.refused if has_other_reader else [])
            return [spare.pop()] if spare and self.is_full() else []

    def take_leader_finder(self) -> Pooled | None:
        with self.lock:
            idle = self.leader_finders or (self.shared if self.is_full() else [])
            idle = idle or (self.readers if self.can_give_up_a_reader() else [])
            return idle.pop() if idle else None

    def put_leader_finder(self, pooled: Pooled) -> list[Pooled]:
        with self.lock:
            excess, self.leader_finders = self.leader_finders, [pooled]
            return excess

    def take(self, is_read: bool) -> Pooled | None:
        """A refused reader may be dead, so such readers take turns with new clients."""
        with self.lock:
            if self.shared:
                return self.shared.pop()
            if self.readers and (is_read or self.can_give_up_a_reader()):
                return self.readers.pop()
            if is_read and self.refused:
                self.is_turn_of_refused = not self.is_turn_of_refused
                return self.refused.pop(0) if self.is_turn_of_refused else None
            return None

    def put(self, pooled: Pooled, is_read: bool) -> list[Pooled]:
        """Takes back a client that succeeded. A new client's read shows that the refused readers can be replaced."""
        is_new = not pooled.has_served and pooled.refusing_since is None
        pooled.has_served, pooled.refusing_since = True, None
        with self.lock:
            if not is_read:
                self.shared.append(pooled)
                return []
            self.readers.append(pooled)
            if len(self.readers) > RESERVED_READERS:
                self.shared.append(self.readers.pop(0))
            return self.trim_refused(0 if is_new else RESERVED_READERS - len(self.readers))

    def put_refused(self, pooled: Pooled) -> list[Pooled]:
        """Those that have served come first, since a node may refuse every client that it has not yet let in."""
        if pooled.refusing_since is None:
            pooled.refusing_since = time.monotonic()
        if time.monotonic() - pooled.refusing_since >= MAX_REFUSING:
            return [pooled]
        with self.lock:
            self.refused.append(pooled)
            self.refused.sort(key=lambda it: not it.has_served)
            return self.trim_refused(RESERVED_READERS - len(self.readers))

    def trim_refused(self, room: int) -> list[Pooled]:
        self.refused, excess = self.refused[:room], self.refused[room:]
        return excess

    def note_failure(self) -> list[Pooled]:
        """A restart of the node leaves every client dead, and each would cost a request its outcome."""
        with self.lock:
            self.failures += 1
            if self.failures < DEAD_POOL_FAILURES:
                return []
            untried, self.shared = self.shared, []
            return untried

    def take_all(self) -> list[Pooled]:
        with self.lock:
            taken = self.shared + self.readers + self.refused + self.leader_finders
            self.shared, self.readers, self.refused, self.leader_finders = [], [], [], []
            return taken


class Adapter:
    def __init__(self, client_class):
        self.client_class = client_class
        self.runtime = Tasks() if inspect.iscoroutinefunction(getattr(client_class, "ready", None)) else Threads()
        workers = int(os.environ.get("FAULTLINE_WORKERS", sys.maxsize))
        spare_readers = int(os.environ.get("FAULTLINE_SPARE_READERS", "0"))
        self.idle = collections.defaultdict(lambda: Pool(workers, spare_readers))
        self.unacknowledged = {}
        # A client whose delivery has had no `ack` for so many seconds is closed, so that the store redelivers.
        self.redelivery: float = int(os.environ.get("FAULTLINE_REDELIVERY_MS", "30000")) / 1000
        self.sessions = collections.defaultdict(lambda: Session(self.runtime.Lock()))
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
        return finish(self.respond(request))

    async def respond(self, request):
        """The line that answers `request`. Bytes are passed on one for one, so that Faultline sees any damage."""
        head = {"id": request.pop("id")}
        connection = Exchange()
        current.set(connection)
        try:
            fields = await self.perform(**request) or {}
            if connection.has_received and connection.has_ended:
                self.read_to_the_end.add(request["f"])
            return encode({**head, "outcome": "ok", **fields})
        except BaseException as error:
            try:
                outcome, why = self.classify(request, error)
            except Exception as own:
                outcome, why = "unreadable", f"can't classify a {type(error).__name__}: {own!r}"
        values = {"received": connection.received} if connection.received else {}
        return encode({**head, "outcome": outcome, "error": why, **values})

    def classify(self, request: dict, error: BaseException) -> tuple[str, str]:
        """The outcome of a request that raised `error`, and the error's text."""
        if isinstance(error, Failed):
            return "failed", str(error)
        # Python replaces either with a plain RuntimeError as it leaves a coroutine or a generator.
        if type(error) is RuntimeError and isinstance(error.__cause__, (StopIteration, StopAsyncIteration)):
            error = error.__cause__
        why = f"{type(error).__name__}: {error}"
        if is_damage(error):
            return "unreadable", why
        # An error in `unknown_errors` leaves the run valid; no gain was measured. Empty by default, since any other
        # error may come from a damaged reply, which `unknown` would hide. List the store's own errors, and never a
        # library's base class. See journal/bugs/C-2-undecodable-value.md.
        listed = getattr(self.client_class, "unknown_errors", ())
        unknown_errors = tuple(listed) if isinstance(listed, Iterable) else listed
        # Any error is how `ready` says no.
        if request["f"] == "prepare" or self.was_cut_off(request) or is_explained(error, unknown_errors):
            return "unknown", why
        hint = "if this is no damaged reply, raise Unknown, or list the class in Client.unknown_errors"
        return "unreadable", f"{why} ({hint})"

    def was_cut_off(self, request):
        connection = current.get()
        may_be_whole = connection.has_received and request["f"] in self.read_to_the_end
        return connection.has_ended and not may_be_whole

    async def perform(self, f, timeout_ms, **fields):
        timeout = timeout_ms / 1000
        if f in ("hello", "prepare", "close", "disconnect"):
            return await getattr(self, f)(timeout=timeout, **fields)
        method = f.replace("-", "_")
        if not hasattr(self.client_class, method):
            raise Failed(f"the client has no {method}")
        if "session" in fields:
            return {"reply": await self.call_in_session(method, timeout=timeout, **fields)}
        if f in OPERATIONS:
            return await self.call(method, timeout=timeout, **fields)
        if f in ("leader", "ack"):
            return await getattr(self, f)(timeout=timeout, **fields)
        if f in ("action", "probe"):
            # These get no connection, since the node may be down, as one is that has yet to be added.
            return await self.answer_of(f, getattr(self.client_class, f)(timeout=timeout, **fields))
        raise Failed(f"{f} is not supported")

    async def answer_of(self, method: str, returned: Any) -> Any:
        """Many client libraries report an outcome as True or False, which must not be taken for an answer's fields."""
        answer = await self.runtime.result(returned)
        if answer is False:
            raise Unknown(f"{method} returned False")
        return None if answer is True else answer

    async def hello(self, protocol, timeout):
        return {"models": list(getattr(self.client_class, "models", []))}

    async def call_in_session(self, method, session, node, key, args, settings, timeout):
        async with self.runtime.holding(session.lock):
            if session.is_closed:
                raise Failed("the session has been closed")
            began = time.monotonic()
            session.client = session.client or await self.connect(node, timeout)
            try:
                return detach(await self.runtime.result(getattr(session.client, method)(key, args, settings)))
            except BaseException as error:
                # The client may owe a reply, or have left a transaction open, which its next call would commit.
                has_state = method.startswith(STATEFUL_MODELS)
                if not (has_state and time.monotonic() - began < timeout / 2 and is_refusal(error)):
                    self.discard(session.client)
                    # A new client would lack the state on which the session's later calls rely.
                    session.client, session.is_closed = None, has_state
                raise

    async def disconnect(self, session, timeout):
        """It does not wait, since the session's last call may still be under way."""

        async def close_when_idle():
            async with self.runtime.holding(session.lock):
                session.is_closed = True
                await self.close_client(session.client)

        self.runtime.spawn(close_when_idle())

    async def prepare(self, nodes, timeout, **workload):
        """Asks all the nodes at once, since each may take the whole timeout."""

        async def visit(node: str, action: Callable) -> BaseException | None:
            try:
                client = await self.connect(node, timeout)
                try:
                    await action(client)
                finally:
                    self.discard(client)
            except BaseException as error:
                return error
            return None

        if hasattr(self.client_class, "prepare"):
            if not takes(self.client_class.prepare, "settings"):
                workload.pop("settings", None)
            if (error := await visit(nodes[0], lambda it: self.runtime.result(it.prepare(**workload)))) is not None:
                raise error
        visits = [self.runtime.spawn(visit(node, lambda it: self.answer_of("ready", it.ready()))) for node in nodes]
        await self.runtime.wait(visits)
        for each in visits:
            if (error := each.result()) is not None:
                raise error

    async def leader(self, nodes, timeout):
        """Asks all the nodes at once, since any may be down or frozen, and takes the first name for each shard."""

        async def ask(node):
            with contextlib.suppress(BaseException):
                answer = await self.call("leader", node, timeout, nodes=nodes)
                return answer.get("leaders") or [answer["leader"]]
            return []

        asked, leaders, deadline = {self.runtime.spawn(ask(node)) for node in nodes}, {}, time.monotonic() + timeout / 2
        while asked and not (leaders and all(leaders.values())) and (left := deadline - time.monotonic()) > 0:
            answers, asked = await self.runtime.wait(asked, timeout=left, return_when=asyncio.FIRST_COMPLETED)
            for answer in answers:
                for shard, name in enumerate(answer.result()):
                    leaders[shard] = leaders.get(shard) or name
        return {"leaders": list(leaders.values()) or [None]}

    async def ack(self, node, key, receipt, timeout):
        """Goes to the client that made the delivery, which has had no other request since."""
        try:
            client, own_receipt = self.unacknowledged.pop(receipt)
        except KeyError:
            raise Failed("the consumer has been closed") from None
        try:
            await self.answer_of("ack", client.ack(key=key, receipt=own_receipt))
        except BaseException:
            self.discard(client)
            raise
        self.pool(node).put(Pooled(client), is_read=False)

    async def close(self, timeout):
        closing = [self.abandon(receipt) for receipt in list(self.unacknowledged)]
        for pool in list(self.idle.values()):
            closing.extend(self.discard_all(pool.take_all()))
        await self.runtime.wait(set(closing) - {None}, timeout=timeout)

    async def call(self, method, node, timeout, **fields):
        pool = self.pool(node)
        with pool.request():
            if method == "leader":
                return await self.find_leader(pool, node, timeout, **fields)
            return await self.operate(pool, method, node, timeout, **fields)

    async def add_client(self, pool: Pool, node: str, timeout: float) -> Pooled:
        self.discard_all(pool.make_room())
        return Pooled(await self.connect(node, timeout))

    async def find_leader(self, pool: Pool, node: str, timeout: float, nodes: list[str]) -> Any:
        """A slow answer may be a timeout's, so its client is closed, and gives no stale answer to the next question."""
        began = time.monotonic()
        pooled = pool.take_leader_finder() or await self.add_client(pool, node, timeout)
        try:
            answer = detach(await self.answer_of("leader", pooled.client.leader(nodes=nodes)))
        except BaseException:
            self.discard(pooled.client)
            raise
        is_prompt = time.monotonic() - began < timeout / 2
        self.discard_all(pool.put_leader_finder(pooled) if is_prompt else [pooled])
        return answer

    async def operate(self, pool: Pool, method: str, node: str, timeout: float, **fields: Any) -> Any:
        """A client is used again only if it owes no reply, so a late reply is never taken for another's."""
        began, is_read = time.monotonic(), method in READS
        idle = pool.take(is_read)
        pooled = idle or await self.add_client(pool, node, timeout)
        client = pooled.client
        try:
            answer = await self.answer_of(method, getattr(client, method)(**fields))
            receipt = answer.get("receipt") if method == "dequeue" else None
            answer = detach(answer if receipt is None else {**answer, "receipt": None})
        except BaseException as error:
            is_prompt = time.monotonic() - began < timeout / 2
            self.discard_all(pool.put_refused(pooled) if is_read and is_prompt and is_refusal(error) else [pooled])
            # Timeouts leave the pool alone, since a node that is cut off may serve reads only to the clients that it has.
            if idle and is_prompt:
                self.discard_all(pool.note_failure())
            raise
        if idle:
            pool.failures = 0
        if receipt is not None:
            return {**answer, "receipt": self.await_ack(client, receipt)}
        self.discard_all(pool.put(pooled, is_read))
        return answer

    def await_ack(self, client, own_receipt):
        """The receipt is random, so that one from before a restart of this program matches nothing."""
        receipt = uuid.uuid4().hex
        self.unacknowledged[receipt] = client, own_receipt
        self.runtime.call_later(self.redelivery, self.abandon, receipt)
        return receipt

    def abandon(self, receipt):
        with contextlib.suppress(KeyError):
            return self.discard(self.unacknowledged.pop(receipt)[0])

    def discard(self, client: Any) -> Any:
        return self.runtime.spawn(self.close_client(client))

    def discard_all(self, unwanted: list[Pooled]) -> list[Any]:
        return [self.discard(it.client) for it in unwanted]

    async def close_client(self, client: Any) -> None:
        with contextlib.suppress(BaseException):
            await self.runtime.result(client.close())

    def pool(self, node):
        """A client that finds the nodes for itself can take any node's request."""
        # With `routes = True`, one pool of clients serves every node; no gain was measured. Off because bugs show on
        # the nodes that a routing client avoids. Turn it on only if the client's routing can't be turned off. No
        # journal entry covers this option; journal/sabotage.md has the plan's.
        return self.idle[None if getattr(self.client_class, "routes", False) else node]

    async def connect(self, node, timeout):
        host, port = node.rsplit(":", 1)
        try:
            client = self.client_class(host, int(port), timeout)
            if isinstance(self.runtime, Tasks) and hasattr(client, "connect"):
                await self.runtime.result(client.connect())
            return client
        except (Exception, asyncio.CancelledError) as error:
            raise Failed(f"connecting: {error}") from error


def takes(function: Callable, name: str) -> bool:
    return any(it.name == name or it.kind == it.VAR_KEYWORD for it in inspect.signature(function).parameters.values())


def is_damage(error):
    """An exit counts as a crash, although in a thread it ends only that thread."""
    if isinstance(error, json.JSONDecodeError):
        text = error.doc.rstrip()
        is_in_last_token = re.fullmatch(r"[-+.\\\w]*", text[error.pos :])
        ends_early = "Unterminated" in error.msg or (is_in_last_token and "Invalid control" not in error.msg)
        return "\0" in text or not (ends_early and current.get().is_lost)
    return isinstance(error, (Unreadable, UnicodeError, gzip.BadGzipFile, SystemExit))


def is_explained(error, unknown_errors):
    """Whether something other than a damaged reply is known to have caused `error`.

    A plain RuntimeError is raised on purpose, and so is the same as Unknown. Client libraries wrap their I/O errors.
    """
    if type(error) is RuntimeError or isinstance(error, (json.JSONDecodeError, *CANCELLATIONS)):
        return True
    # A reader may have raised Failed at a status, and left the body unread.
    if isinstance(error, http.client.ResponseNotReady):
        return True
    causes = causes_of(error)
    if any(isinstance(cause, (Unknown, unknown_errors)) for cause in causes):
        return True
    return any(map(is_io_error, causes)) and not any(map(is_malformed, causes))


def causes_of(error: BaseException) -> list[BaseException]:
    """Begins with `error` itself."""
    causes = [error]
    while len(causes) < 10 and (cause := causes[-1].__cause__ or causes[-1].__context__):
        causes.append(cause)
    return causes


def is_refusal(error: BaseException) -> bool:
    """Whether the store said no. A read that was lost had no effect either, but its reply may still come."""
    is_lost = current.get().is_lost or any(isinstance(it, (Unknown, *IO_ERRORS)) for it in causes_of(error))
    return isinstance(error, Failed) and not is_lost


def is_malformed(error):
    """`http.client` raises the same errors for a damaged status line or chunk size as for one that was cut off."""
    if isinstance(error, http.client.HTTPException):
        return not (current.get().is_lost or isinstance(error, (OSError, http.client.ImproperConnectionState)))
    return isinstance(error, zlib.error)


def is_io_error(error):
    """Decoders raise EOFError too, and bz2 raises a plain OSError with no number."""
    if isinstance(error, IO_ERRORS) and (type(error) is not OSError or error.errno):
        return True
    return isinstance(error, (EOFError, OSError)) and current.get().is_lost


def asks_for_nothing(*arguments: Any) -> bool:
    """Whether a read with these arguments is of 0 bytes, and so returns none although its connection is open."""
    buffers = [memoryview(it).nbytes for it in arguments if not isinstance(it, (int, type(None)))]
    return next(iter(buffers or arguments), None) == 0


def watch_sockets():
    """Notes the end of each connection, since a simple client fails at that with any error, such as an IndexError."""

    def watched(receive):
        def wrapper(*arguments, **options):
            connection = current.get()
            # A client's own event loop gets a copy of the context, and reads ahead of the request.
            if not connection or connection.thread != threading.get_ident():
                return receive(*arguments, **options)
            try:
                received = receive(*arguments, **options)
            except OSError as error:
                if not isinstance(error, (BlockingIOError, ssl.SSLWantReadError)):
                    connection.is_lost = True
                raise
            if received or not asks_for_nothing(*arguments[1:], *options.values()):
                connection.note_read(bool(received), not received)
            return received

        return wrapper

    for kind in socket.socket, ssl.SSLSocket:
        kind.recv, kind.recv_into = watched(kind.recv), watched(kind.recv_into)
    ssl.SSLObject.read = watched(ssl.SSLObject.read)


def watch_streams() -> None:
    """As `watch_sockets`, for the two reads of an asyncio stream that raise no error at its end."""

    def watched(receive: Callable, found_the_end: Callable[[bytes], bool]) -> Callable:
        async def wrapper(stream: asyncio.StreamReader, *arguments: Any, **options: Any) -> bytes:
            received = await receive(stream, *arguments, **options)
            if (connection := current.get()) and (received or not asks_for_nothing(*arguments, *options.values())):
                connection.note_read(bool(received), found_the_end(received) and stream.at_eof())
            return received

        return wrapper

    reader = asyncio.StreamReader
    reader.read = watched(reader.read, lambda received: not received)
    reader.readline = watched(reader.readline, lambda received: not received.endswith(b"\n"))


def encode(answer):
    try:
        return ENCODER.encode(answer)
    except Exception as error:
        raise Unreadable(f"the client's answer is no JSON: {error}") from error


def detach(answer):
    """Copies an answer, which may hold a buffer that its client reuses for the next request."""
    if type(answer) is dict and IMMUTABLE.issuperset(map(type, answer.values())):
        return answer.copy()
    return None if answer is None else json.loads(encode(answer))


def finish(coroutine: Coroutine) -> Any:
    """Runs a coroutine of `Threads`."""
    try:
        coroutine.send(None)
    except StopIteration as end:
        return end.value
    raise AssertionError("a thread has nothing to suspend for")


if __name__ == "__main__":
    # By name, so that client.py's Failed is the one that is caught.
    importlib.import_module(Path(__file__).stem).serve(importlib.import_module("client").Client)
