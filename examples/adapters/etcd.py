#!/usr/bin/env python3
"""A Faultline adapter for etcd's JSON gateway. examples/etcd-program.toml runs it."""

import base64
import http.client
import json

from faultline_adapter import Failed, Unknown, Unreadable, serve


class Client:
    models = ["transaction"]

    def __init__(self, host, port, timeout):
        self.connection = http.client.HTTPConnection(host, port, timeout=timeout)
        self.connection.connect()

    def ready(self):
        self.read("ready")

    def read(self, key):
        reply = self.post("kv/range", {"key": encode(key)})
        return {"value": value_in(reply), **revision_of(reply)}

    def write(self, key, value):
        return revision_of(self.post("kv/put", {"key": encode(key), "value": encode(value)}))

    def delete(self, key):
        return revision_of(self.post("kv/deleterange", {"key": encode(key)}))

    def cas(self, key, expect, value):
        key = {"key": encode(key)}
        compare = holds(key, expect)
        put = {**key, "value": encode(value)}
        txn = {"compare": [compare], "success": [{"request_put": put}], "failure": [{"request_range": key}]}
        reply = self.post("kv/txn", txn)
        if reply.get("succeeded"):
            return {"swapped": True, **revision_of(reply)}
        return {"swapped": False, "found": value_in(reply["responses"][0]["response_range"]), **revision_of(reply)}

    def transaction_txn(self, group, args, settings):
        """Key 3 of group k7 is k7/003. It can't append, so the plan must say writes = "conditional"."""
        txn = {"compare": [], "success": [], "failure": []}
        steps = [next(iter(step.items())) for step in args["steps"]]
        for kind, step in steps:
            if kind in ("append", "write"):
                raise Failed("this adapter has only conditional writes")
            first, end = (step["from"], step["to"]) if kind == "range" else (step["key"], step["key"] + 1)
            key = {"key": encode(f"{group}/{first:03}")}
            request = read = {"request_range": {**key, "range_end": encode(f"{group}/{end:03}")}}
            if kind == "cas":
                txn["compare"].append(holds(key, step["expect"]))
                request = {"request_put": {**key, "value": encode(step["value"])}}
            txn["success"].append(request)
            txn["failure"].append(read)
        reply = self.post("kv/txn", txn)
        results = [step_result(kind, response) for (kind, _), response in zip(steps, reply["responses"])]
        return {"refused": not reply.get("succeeded"), "results": results}

    def close(self):
        self.connection.close()

    def post(self, method, body):
        self.connection.request("POST", "/v3/" + method, json.dumps(body))  # once: never retry
        response = self.connection.getresponse()
        if response.status != 200:
            raise Unknown(response.read().decode(errors="replace"))
        return json.load(response)


def encode(text):
    return base64.b64encode(text.encode()).decode()


def revision_of(reply):
    return {"store_revision": int(reply["header"]["revision"])}


def decode(data):
    return base64.b64decode(data).decode(errors="backslashreplace")


def holds(key, expect):
    if expect is None:
        return {**key, "target": "VERSION", "version": 0}
    return {**key, "target": "VALUE", "value": encode(expect)}


def step_result(kind, response):
    if "response_range" not in response:
        return "written"
    pairs = response["response_range"].get("kvs", [])
    entries = [[int(decode(pair["key"]).split("/")[1]), [decode(pair.get("value", ""))]] for pair in pairs]
    return {"entries": entries} if kind == "range" else {"list": [value for _, (value,) in entries]}


def value_in(found):
    """None only if the key is absent. Damaged bytes are passed on, for Faultline to judge."""
    if len(found.get("kvs", [])) > 1:
        raise Unreadable("a reply about one key has several pairs")
    return base64.b64decode(found["kvs"][0].get("value", "")) if "kvs" in found else None


if __name__ == "__main__":
    serve(Client)
