"""Asks the kernel, through `sock_diag`, how many bytes a store has written to a socket that are yet to be sent."""

import socket
import struct

# Linux's numbers, which Python has no names for.
NETLINK_SOCK_DIAG, SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST, INET_DIAG_INFO = 4, 20, 1, 2
#: `nlmsghdr` and `inet_diag_req_v2`, for one socket in any state.
REQUEST = struct.Struct("=IHH8xBBBxI4s16s16s4xq")
#: In a reply, the offsets of `idiag_wqueue` and of the attributes. In `tcp_info`, that of `tcpi_notsent_bytes`.
WRITE_QUEUE, ATTRIBUTES, NOT_SENT = 76, 88, 144


def connect() -> socket.socket:
    return socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, NETLINK_SOCK_DIAG)


def queued(kernel: socket.socket, ends: bytes) -> tuple[int, int]:
    """How many bytes are not acknowledged, and how many of those are not even sent.

    `ends` are the two addresses and the two ports, as in a packet that the socket sent."""
    head = REQUEST.size, SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST
    wanted = socket.AF_INET, socket.IPPROTO_TCP, 1 << (INET_DIAG_INFO - 1), 2**32 - 1
    kernel.send(REQUEST.pack(*head, *wanted, ends[8:], ends[:4], ends[4:8], -1))
    reply, at = kernel.recv(4096), ATTRIBUTES
    while at < len(reply) and struct.unpack_from("=H", reply, 4)[0] == SOCK_DIAG_BY_FAMILY:
        length, kind = struct.unpack_from("=HH", reply, at)
        if kind == INET_DIAG_INFO:
            return tuple(struct.unpack_from("=I", reply, field)[0] for field in (WRITE_QUEUE, at + 4 + NOT_SENT))
        at += (length + 3) & ~3
    return 0, 0
