"""Run in a store node's network namespace, it notes every TCP packet, with the kernel's time, for one life
of the node or until SIGTERM. Every 20 ms it also notes what waits in the store's sockets. It then leaves a digest.

Usage: capture.py NODE_PID NODE_NAME MACHINE DIGEST
"""

import gzip
import io
import os
import select
import signal
import socket
import struct
import sys
import tempfile
import time
from pathlib import Path

import sockets
import wire

# Linux's numbers, which Python has no names for.
ETH_P_ALL, ETH_P_IP, SO_RCVBUFFORCE, SO_TIMESTAMPNS, SOL_PACKET, PACKET_STATISTICS = 3, 0x800, 33, 35, 263, 6
LARGEST, HEADERS = 1 << 16, 80


def listen(pid, file):
    """Returns how many packets the kernel had no room for."""
    node, stops = os.pidfd_open(pid), []
    signal.signal(signal.SIGTERM, lambda *_: stops.append(True))
    kernel, busy = sockets.connect(), set()
    with kernel, socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(ETH_P_ALL)) as tap:
        tap.setblocking(False)
        tap.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 28)
        tap.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        is_last = False
        while not is_last:
            is_last = select.select([node], [], [], 0.02)[0] or stops
            busy.update(write_down(tap, file))
            busy = set(note_backlogs(kernel, busy, file))
        return struct.unpack("II", tap.getsockopt(SOL_PACKET, PACKET_STATISTICS, 8))[1]


def write_down(tap, file):
    """Yields the ends of each packet that the node sent."""
    while True:
        try:
            packet, [(_, _, stamp)], _, (_, protocol, direction, *_) = tap.recvmsg(LARGEST, 64)
        except BlockingIOError:
            return
        if protocol == ETH_P_IP and packet[9] == socket.IPPROTO_TCP:
            kept = packet[:HEADERS] if packet[13] == packet[17] == wire.NODES else packet
            file.write(stamp + struct.pack("<I", len(kept)) + kept)
            if direction == socket.PACKET_OUTGOING:
                yield packet[12:24]


def note_backlogs(kernel, busy, file):
    """Yields the sockets that still hold bytes."""
    for ends in busy:
        unacknowledged, unsent = sockets.queued(kernel, ends)
        if unsent:
            file.write(wire.CAPTURED.pack(*divmod(time.time_ns(), 10**9), wire.BACKLOG.size))
            file.write(wire.BACKLOG.pack(ends, unsent))
        if unacknowledged:
            yield ends


def main(pid, name, machine, digest):
    with tempfile.TemporaryFile() as file:
        # A queue's drain repeats a few requests for minutes, which would fill a small disk.
        with io.BufferedWriter(gzip.GzipFile(fileobj=file, mode="wb", compresslevel=1), 1 << 16) as packed:
            dropped = listen(int(pid), packed)
            signal.signal(signal.SIGTERM, signal.SIG_IGN)
        # The node's next life may want the processor.
        os.nice(10)
        file.seek(0)
        wire.digest(name, machine, dropped, gzip.decompress(file.read())).save(Path(digest))


if __name__ == "__main__":
    main(*sys.argv[1:])
