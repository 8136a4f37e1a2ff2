"""Writes every TCP packet of this network namespace to stdout, with the kernel's time, until SIGTERM."""

import signal
import socket
import struct
import sys
import time

# Linux's numbers, which Python has no names for.
ETH_P_ALL, ETH_P_IP, SO_RCVBUFFORCE, SO_TIMESTAMPNS, SOL_PACKET, PACKET_STATISTICS = 3, 0x800, 33, 35, 263, 6
KEPT = 640

tap = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK, socket.htons(ETH_P_ALL))
tap.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 28)
tap.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
stops = []
signal.signal(signal.SIGTERM, lambda *_: stops.append(True))
print("listening", file=sys.stderr, flush=True)
while True:
    try:
        packet, [(_, _, stamp)], _, (_, protocol, *_) = tap.recvmsg(KEPT, 64)
    except BlockingIOError:
        if stops:
            break
        time.sleep(0.02)
        continue
    if protocol == ETH_P_IP and packet[9] == socket.IPPROTO_TCP:
        sys.stdout.buffer.write(stamp + struct.pack("<I", len(packet)) + packet)
_, dropped = struct.unpack("II", tap.getsockopt(SOL_PACKET, PACKET_STATISTICS, 8))
sys.exit(f"{dropped} packets were dropped" if dropped else 0)
