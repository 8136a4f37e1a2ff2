"""From one node's packets to what clients asked it and what it answered."""

import gzip
import json
import struct
from bisect import bisect
from collections import defaultdict, deque
from dataclasses import dataclass, field
from itertools import accumulate
from math import inf

import resp

#: What `capture.py` writes before each packet: seconds, nanoseconds and a length.
CAPTURED = struct.Struct("<qqI")
#: What it writes in place of a packet for a socket with unsent bytes: the socket's ends, and how many.
BACKLOG = struct.Struct(">12sI")
SYN = 0x02
#: The second byte of a node's address, and the first of the loopback's.
NODES, LOOPBACK = 18, 127
#: One packet between nodes in this many is kept, to compare the nodes' clocks by.
SAMPLED = 16
#: Of packets that follow each other more closely than this, only the first one's time is kept.
GRAIN_NS = 2_000_000
#: Any two machines' clocks are taken to drift apart by less than this.
DRIFT = 100e-6


@dataclass
class Life:
    """A node, from when it was made until it was lost or the run ended. Times are on its machine's clock."""

    name: str
    machine: str
    #: Packets that the capture missed.
    dropped: int
    #: Shaped like a history's operations.
    requests: list = field(default_factory=list)
    #: By `n2` or `clients`: when any packet came from there, and when one went there.
    heard: dict = field(default_factory=lambda: defaultdict(list))
    sent: dict = field(default_factory=lambda: defaultdict(list))
    #: When the store wrote bytes to a socket. See `Speech`.
    spoke: list = field(default_factory=list)
    #: By a name that both ends give a packet: when it was first seen here.
    samples: dict = field(default_factory=dict)
    #: See `resp.clock_readings`.
    readings: list = field(default_factory=list)
    #: See `resp.memberships`.
    memberships: list = field(default_factory=list)

    @property
    def length(self):
        return self.spoke[-1] - self.spoke[0] if self.spoke else 0

    def save(self, path):
        """Whoever finds the file finds it whole."""
        partial = path.with_suffix(".partial")
        partial.write_bytes(gzip.compress(json.dumps(vars(self)).encode(), compresslevel=4))
        partial.rename(path)


def load(folder, run):
    paths = sorted(folder.rglob(f"{run}/*.json.gz"))
    lives = [Life(**json.loads(gzip.decompress(path.read_bytes()))) for path in paths]
    assert lives, f"{folder} has no capture of run {run}"
    assert not any(life.dropped for life in lives), "a capture dropped packets, and can't bear witness"
    return lives


def packets(data):
    """A backlog is given as a packet with no sequence number, whose size is the number of unsent bytes."""
    at = 0
    while at < len(data):
        seconds, nanos, kept = CAPTURED.unpack_from(data, at)
        ip, at = at + CAPTURED.size, at + CAPTURED.size + kept
        if kept == BACKLOG.size:
            source, target, from_port, to_port, unsent = struct.unpack_from(">4s4sHHI", data, ip)
            yield seconds * 10**9 + nanos, (source, from_port), (target, to_port), None, None, 0, unsent, b""
            continue
        length, source, target = struct.unpack_from(">2xH8x4s4s", data, ip)
        from_port, to_port, seq, ack, offset, flags = struct.unpack_from(">HHIIBB", data, ip + 20)
        body = ip + 20 + (offset >> 4) * 4
        ends = (source, from_port), (target, to_port)
        yield seconds * 10**9 + nanos, *ends, seq, ack, flags, ip + length - body, data[body:at]


def name_of(end):
    address, _ = end
    return "loopback" if address[0] == LOOPBACK else f"n{address[3]}" if address[1] == NODES else "clients"


def note(times, time):
    if not times or time - times[-1] >= GRAIN_NS:
        times.append(time)


def digest(name, machine, dropped, data):
    life, connections, speech = Life(name, machine, dropped), Connections(), Speech()
    for time, source, target, seq, ack, flags, size, payload in packets(data):
        if seq is None:
            speech.note_backlog(time, (source, target), size)
            continue
        sender, receiver = name_of(source), name_of(target)
        # The bridge sends every node what is meant for a driver that has died.
        if not {sender, receiver} & {name, "loopback"}:
            continue
        if {sender, receiver} & {"clients", "loopback"}:
            connections.add(time, source, target, seq, flags, payload)
        elif size and hash((seq, ack)) % SAMPLED == 0:
            life.samples.setdefault(f"{sender} {receiver} {seq} {ack} {size}", time)
        if receiver == name:
            note(life.heard[sender], time)
        elif sender == name:
            note(life.sent[receiver], time)
            speech.note_packet(time, (source, target), seq, flags, size)
    for time in sorted(speech.times):
        note(life.spoke, time)
    for number, ((address, _), requests, replies) in enumerate(connections.all):
        exchanged = list(resp.exchanges(requests, replies))
        where = {"client": ".".join(map(str, address)), "node": name, "machine": machine}
        where["connection"] = f"{name} {life.spoke[:1]} {number}"
        life.requests += [where | op for op in resp.operations(exchanged)]
        life.readings += resp.clock_readings(exchanged)
        life.memberships += resp.memberships(exchanged)
    return life


class Speech:
    """When a store wrote to its sockets. The kernel sends bytes late, even for a store that is frozen or dead.
    So new bytes count from when they were sent, unless they were seen waiting in the socket before that."""

    def __init__(self):
        self.times = []
        #: By socket, the sequence number after the last byte sent.
        self.sent = {}
        #: By socket, in order: a time, and the sequence number up to which the store had written by then.
        self.written = defaultdict(deque)

    def note_backlog(self, time, ends, unsent):
        if ends in self.sent:
            self.written[ends].append((time, self.sent[ends] + unsent))

    def note_packet(self, time, ends, seq, flags, size):
        if flags & SYN:
            self.sent[ends], self.written[ends] = seq + 1, deque()
        end, written = seq + size, self.written[ends]
        if size and is_beyond(end, self.sent.get(ends, seq)):
            self.sent[ends] = end
            while written and is_beyond(end, written[0][1]):
                written.popleft()
            self.times.append(min(time, written[0][0]) if written else time)


def is_beyond(seq, other):
    return 0 < (seq - other) % 2**32 < 2**31


class Connections:
    """Those that were seen to open. Any other was made to an earlier life, and reaches no store."""

    def __init__(self):
        #: Each is a client, its requests and the replies.
        self.all = []
        self.streams = {}

    def add(self, time, source, target, seq, flags, payload):
        stream, first = self.streams.get((source, target)), (seq + 1) % 2**32
        if flags == SYN and not (stream and stream.first == first):
            self.streams[source, target], self.streams[target, source] = resp.Stream(first), resp.Stream(None)
            self.all.append((source, self.streams[source, target], self.streams[target, source]))
        elif stream and flags & SYN:
            stream.first = first
        elif stream and payload:
            stream.add(seq, time, payload)


def on_one_clock(lives):
    """Every request, by the clock of the longest life's machine, and with the error of that as its skew."""
    base = max(lives, key=lambda life: life.length)
    for life in filter(lambda life: life.requests, lives):
        difference = clock_difference(life, base)
        for request in life.requests:
            times = {end: request[end] for end in ("start", "end") if request[end]}
            bounds = [bound for time in times.values() for bound in difference(time)]
            ahead = (min(bounds) + max(bounds)) // 2
            times = {end: time - ahead for end, time in times.items()}
            yield request | times | {"skew_ns": max(bounds) - ahead}


def clock_difference(life, base):
    """For a time on `life`'s clock, the least and the most by which that was ahead of `base`'s.
    No packet arrives before it leaves."""
    if life.machine == base.machine:
        return lambda _: (0, 0)

    def journeys(sender, receiver):
        shared = sender.samples.keys() & receiver.samples.keys()
        sent = [packet for packet in shared if packet.split()[0] == sender.name]
        return Ceiling((life.samples[it], receiver.samples[it] - sender.samples[it]) for it in sent)

    outward, inward = journeys(life, base), journeys(base, life)
    return lambda time: (-outward.at(time), inward.at(time))


class Ceiling:
    """The most that a drifting difference can be, given what it was at most at certain times."""

    def __init__(self, readings):
        readings = sorted(readings)
        assert readings, "two machines exchanged no packets, so their clocks can't be compared"
        self.times = [time for time, _ in readings]
        self.before = [inf, *accumulate((most - drift(time) for time, most in readings), min)]
        self.after = [inf, *accumulate((most + drift(time) for time, most in reversed(readings)), min)][::-1]

    def at(self, time):
        place = bisect(self.times, time)
        return min(self.before[place] + drift(time), self.after[place] - drift(time))


def drift(time):
    return int(DRIFT * time)
