"""MongoDB as registers and transactions. Each client has one direct connection, and the driver retries nothing."""

import sys
from typing import Any

import pymongo  # ty: ignore[import-not-found]
from faultline_adapter import Failed, Unknown, received, serve
from pymongo import errors  # ty: ignore[import-not-found]

# PyMongo 3.12 renamed it.
NOT_PRIMARY = getattr(errors, "NotPrimaryError", None) or errors.NotMasterError


def connect(node: str, timeout: float, **options: Any) -> Any:
    limits = dict.fromkeys(["serverSelectionTimeoutMS", "connectTimeoutMS", "socketTimeoutMS"], int(timeout * 1000))
    return pymongo.MongoClient(node, directConnection=True, retryWrites=False, retryReads=False, **limits, **options)


class Client:
    models = ["transaction"]
    # The driver raises a ConfigurationError for a session on a node that is still starting.
    unknown_errors = (errors.ConnectionFailure, errors.OperationFailure, errors.ConfigurationError)

    def __init__(self, host: str, port: int, timeout: float) -> None:
        write_concern, read_concern = sys.argv[2:]
        copies = int(write_concern) if write_concern.isdigit() else write_concern
        self.server = connect(f"{host}:{port}", timeout, w=copies, readConcernLevel=read_concern)
        self.documents = self.server.test.documents
        self.is_linearizable = read_concern == "linearizable"
        try:
            self.server.admin.command("ping")
        except Exception:
            self.close()
            raise

    def close(self) -> None:
        self.server.close()

    def ready(self) -> None:
        hello = self.server.admin.command("hello")
        if "primary" not in hello or not (hello["isWritablePrimary"] or hello["secondary"]):
            raise Unknown("the node is in no replica set with a primary")
        if hello["isWritablePrimary"]:
            # This creates the collection, which concurrent transactions could not.
            self.write("ready", "yes")

    def leader(self, nodes: list[str]) -> dict:
        return {"leader": self.server.admin.command("hello").get("primary")}

    def read(self, key: str) -> dict:
        # Over a direct connection, a secondary answers any read that is not linearizable.
        if not self.is_linearizable and not self.server.is_primary:
            raise Failed("not the primary")
        try:
            document = self.documents.find_one(key)
        except NOT_PRIMARY as error:
            raise Failed("not the primary") from error
        return {"value": document and document["value"]}

    def write(self, key: str, value: str) -> None:
        self.documents.replace_one({"_id": key}, {"value": value}, upsert=True)

    def cas(self, key: str, expect: str | None, value: str) -> dict:
        """A refusal writes too. An update that matches nothing is a local read, which a deposed primary would serve."""
        swap = {"$cond": [{"$eq": [{"$ifNull": ["$value", None]}, expect]}, value, {"$ifNull": ["$value", None]}]}
        old = self.documents.find_one_and_update({"_id": key}, [{"$set": {"value": swap, "by": value}}], upsert=True)
        found = old and old["value"]
        return {"swapped": True} if found == expect else {"swapped": False, "found": found}

    def transaction_txn(self, group: str, args: dict, settings: dict) -> dict:
        with self.server.start_session(causal_consistency=False) as session:
            session.start_transaction(pymongo.read_concern.ReadConcern("snapshot"))
            try:
                results = [self.step(group, step, session) for step in args["steps"]]
            except self.unknown_errors as error:
                raise Failed(f"before the commit: {type(error).__name__}") from error
            # The driver repeats a commit, which MongoDB applies once.
            session.commit_transaction()
        return {"results": results}

    def step(self, group: str, step: dict, session: Any) -> dict | str:
        ((kind, fields),) = step.items()
        match = {"_id": f"{group}/{fields['key']}"}
        if kind == "append":
            self.documents.update_one(match, {"$push": {"list": fields["value"]}}, upsert=True, session=session)
            return "written"
        values = (self.documents.find_one(match, session=session) or {"list": []})["list"]
        for value in values:
            received(value, fields["key"])
        return {"list": values}


def initiate(nodes: list[str]) -> None:
    members = [{"_id": number, "host": node} for number, node in enumerate(nodes)]
    settings = {"electionTimeoutMillis": 1000, "heartbeatIntervalMillis": 200}
    connect(nodes[0], 30).admin.command("replSetInitiate", {"_id": "test", "members": members, "settings": settings})


if __name__ == "__main__":
    if sys.argv[1] == "initiate":
        initiate(sys.argv[2].split(","))
    else:
        serve(Client)
