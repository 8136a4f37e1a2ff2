#!/usr/bin/env python3
"""A webhook that answers 301 gets a GET with no body at its new address, and Faultline takes that for a delivery.

So a violation is never announced, and there is no warning. Servers redirect so from http to https, or to a login page.
Control: a 307 delivers the object.
"""

import http.server
import os
import threading

from rig import finish, not_set_up, refstore, run, summary, workload

arrived = []


class Hook(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        body = self.rfile.read(int(self.headers.get("content-length", 0)))
        if self.path == "/new":
            arrived.append((self.command, body))
        self.send_response(200 if self.path == "/new" else int(self.path[1:]))
        self.send_header("location", "/new")
        self.send_header("content-length", "0")
        self.end_headers()

    do_GET = do_POST

    def log_message(*_):
        return None


server = http.server.HTTPServer(("127.0.0.1", int(os.environ.get("PORT", 22031))), Hook)
threading.Thread(target=server.serve_forever, daemon=True).start()
os.environ["NO_PROXY"] = "127.0.0.1"


def is_told(status):
    arrived.clear()
    url = f"http://127.0.0.1:{server.server_port}/{status}"
    result = run(refstore(bug="corrupt-value") + workload('"register"', rate=600), {}, "--webhook", url)
    print(status, summary(result), [(method, len(body)) for method, body in arrived])
    return any(body for _, body in arrived) or "webhook" in result["stderr"]


if not is_told(307):
    not_set_up("the control's object did not arrive")
finish(is_told(301), "after a 301, the object must arrive or a warning must say that it did not")
