"""The processes under one that the audit started, known by their command lines."""

import contextlib
import os
import re
from dataclasses import dataclass
from pathlib import Path


@dataclass(frozen=True)
class Process:
    pid: int
    words: tuple

    @classmethod
    def of(cls, pid):
        return cls(pid, tuple(Path(f"/proc/{pid}/cmdline").read_text().split("\0")[:-1]))

    @property
    def kind(self):
        """`driver`, `node`, `agent` and so on."""
        is_faultline = len(self.words) > 1 and Path(self.words[0]).name == "faultline"
        return self.words[1] if is_faultline else None

    @property
    def is_init(self):
        """Of a PID namespace. A node's init forks the store, which has the same command line until its `exec`."""
        with contextlib.suppress(OSError):
            return bool(re.search(r"^NSpid:.*\t1$", Path(f"/proc/{self.pid}/status").read_text(), re.MULTILINE))

    def flag(self, name):
        words = [part for word in self.words for part in word.split("=", 1)]
        return words[words.index(name) + 1] if name in words else None

    def networks(self):
        """The network namespaces that it holds open."""
        for descriptor in Path(f"/proc/{self.pid}/fd").iterdir():
            with contextlib.suppress(OSError):
                if os.readlink(descriptor).startswith("net:"):
                    yield descriptor

    def signal(self, number):
        """Unless it has ended, when its id may be another's."""
        with contextlib.suppress(OSError):
            if Process.of(self.pid) == self:
                os.kill(self.pid, number)


def descendants(pid):
    """Parents come before their children."""
    for child in children(pid):
        with contextlib.suppress(OSError):
            yield Process.of(child)
        yield from descendants(child)


def children(pid):
    found = []
    with contextlib.suppress(OSError):
        for thread in os.listdir(f"/proc/{pid}/task"):
            with contextlib.suppress(OSError):
                found += map(int, Path(f"/proc/{pid}/task/{thread}/children").read_text().split())
    return found
