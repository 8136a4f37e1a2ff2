#!/usr/bin/env python3
"""An image upgrade leaves the old image's directories in /var, so a link or file of the new image with such a name is never made.

In the control the new image has a directory there too.
"""

from harness import expect, finish, run
from images import image, upgraded


def attempt(files):
    old = image("old", {"/var/lib/app/conf/settings": b"old", "/var/lib/db": None})
    return run(upgraded(old, image("new", files), "cat /var/lib/app/conf/settings;"), "")


expect(attempt({"/var/lib/app/conf/settings": b"new"}), "pass", "the control")
done = attempt({"/etc/app/settings": b"new", "/var/lib/app/conf": "/etc/app"})
finish(done.verdict != "pass", f"where the new image has a link: {done}; a directory: pass")
