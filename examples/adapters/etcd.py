#!/usr/bin/env python3
"""A Faultline adapter for etcd's JSON gateway, with nothing but the standard library.

Each line of standard input is a request, and each gets one line of standard output, in any order.
The protocol is in docs/adapters.md, and examples/etcd-program.toml runs this.
"""

import base64
import http.client
import json
import sys
import threading


class NotSent(Exception):
    """The request never left, so it certainly had no effect."""


def post(node, method, body, timeout):
    connection = http.client.HTTPConnection(node, timeout=timeout)
    try:
        connection.connect()
    except OSError as error:
        raise NotSent(error) from error
    try:
        connection.request("POST", "/v3/" + method, json.dumps(body))  # once: never retry
        response = connection.getresponse()
        reply = json.load(response)
    finally:
        connection.close()
    if response.status != 200:
        raise RuntimeError(reply["message"])
    return reply


def encode(text):
    return base64.b64encode(text.encode()).decode()


def value_in(found):
    """None only if the key is absent. Damaged bytes are passed on, for Faultline to judge."""
    if "kvs" not in found:
        return None
    return base64.b64decode(found["kvs"][0].get("value", "")).decode("latin-1")


def perform(request):
    f, timeout = request["f"], request["timeout_ms"] / 1000
    if f == "prepare":
        for node in request["nodes"]:
            post(node, "kv/range", {"key": encode("ready")}, timeout)
        return {}
    if f not in ("read", "write", "delete", "cas"):
        raise NotSent(f"{f} is not supported")

    node, key = request["node"], {"key": encode(request["key"])}
    if f == "read":
        return {"value": value_in(post(node, "kv/range", key, timeout))}
    if f == "delete":
        post(node, "kv/deleterange", key, timeout)
        return {}
    put = {**key, "value": encode(request["value"])}
    if f == "write":
        post(node, "kv/put", put, timeout)
        return {}
    if request["expect"] is None:
        compare = {**key, "target": "VERSION", "version": 0}
    else:
        compare = {**key, "target": "VALUE", "value": encode(request["expect"])}
    txn = {"compare": [compare], "success": [{"request_put": put}], "failure": [{"request_range": key}]}
    reply = post(node, "kv/txn", txn, timeout)
    if reply.get("succeeded"):
        return {"swapped": True}
    return {"swapped": False, "found": value_in(reply["responses"][0]["response_range"])}


def answer(request, stdout_lock):
    try:
        result = {"outcome": "ok", **perform(request)}
    except NotSent as error:
        result = {"outcome": "failed", "error": str(error)}
    except Exception as error:  # a timeout included: the write may yet land
        result = {"outcome": "unknown", "error": str(error)}
    with stdout_lock:
        print(json.dumps({"id": request["id"], **result}), flush=True)


if __name__ == "__main__":
    lock = threading.Lock()
    for line in sys.stdin:
        threading.Thread(target=answer, args=(json.loads(line), lock), daemon=True).start()
