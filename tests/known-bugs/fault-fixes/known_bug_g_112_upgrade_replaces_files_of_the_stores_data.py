#!/usr/bin/env python3
"""An image upgrade replaces each file of the store's data directory that is still as the old image made it, and keeps the others.

Both images were initialised when they were built, as `apt install` does for a database, so each has its own /var/lib/db/id. The
store rightly refuses a directory whose id is not that of its log. The control declares the directory as a volume.
"""

from harness import expect, finish, run
from images import image, upgraded

CHECK = "cd /var/lib/db; [ -e log-id ] || cat id > log-id; [ $(cat id) = $(cat log-id) ];"


def attempt(**config):
    old, new = (image(name, {"/var/lib/db/id": name.encode()}, **config) for name in ("old", "new"))
    return run(upgraded(old, new, CHECK), "")


expect(attempt(Volumes={"/var/lib/db": {}}), "pass", "the control")
done = attempt()
finish(done.verdict != "pass", f"with no volume: {done}; with one: pass")
