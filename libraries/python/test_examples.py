"""How the example clients read replies and errors. Their libraries are stubs, so none has to be installed."""

import json
import runpy
import sys
import unittest
from pathlib import Path
from unittest import mock

from faultline_adapter import Adapter, Failed

EXAMPLES = Path(__file__).resolve().parents[2] / "examples"


class Error(Exception):
    pgcode = None


class ReadOnly(Error):
    pgcode = "25006"


class AdminShutdown(Error):
    pgcode = "57P01"


def outcomes(example, error, method="execute"):
    """The outcomes of a read and of a cas, if the cursor's `method` raises `error`."""
    library = mock.MagicMock(Error=Error, OperationalError=Error)
    library.errors.ReadOnlySqlTransaction, library.ER.UNKNOWN_COM_ERROR = ReadOnly, 1047
    getattr(library.connect().cursor(), method).side_effect = error
    names = "psycopg2", "psycopg2.errors", "pymysql", "pymysql.constants"
    with mock.patch.dict(sys.modules, dict.fromkeys(names, library)):
        adapter = Adapter(runpy.run_path(str(EXAMPLES / example / "client.py"))["Client"])
    head = {"id": 1, "timeout_ms": 60_000, "node": "a:1", "key": "k"}
    requests = {**head, "f": "read"}, {**head, "f": "cas", "expect": "1", "value": "2"}
    return [json.loads(adapter.answer(request))["outcome"] for request in requests]


def client_class(example, **libraries):
    with mock.patch.dict(sys.modules, libraries):
        return runpy.run_path(str(EXAMPLES / example / "client.py"))["Client"]


class Test(unittest.TestCase):
    def test_patroni_calls_only_the_servers_errors_and_a_lost_connection_unknown(self):
        for text in 'insufficient data in "D" message', 'lost synchronization with server: got message type "d"':
            self.assertEqual(outcomes("patroni", Error(text)), ["unreadable"] * 2, text)
        self.assertEqual(outcomes("patroni", Error("no results to fetch"), "fetchone")[0], "unreadable")
        lost = "server closed the connection unexpectedly", "could not receive data from server: Connection timed out"
        for error in AdminShutdown("terminating connection"), *map(Error, lost):
            self.assertEqual(outcomes("patroni", error), ["unknown"] * 2, error)
        self.assertEqual(outcomes("patroni", ReadOnly())[1], "failed")

    def test_galera_calls_only_the_servers_errors_and_a_lost_connection_unknown(self):
        for error in Error(2014, "Command Out of Sync"), Error("Packet sequence number wrong"), Error():
            self.assertEqual(outcomes("galera", error), ["unreadable"] * 2, error)
        for number in 1213, 1927, 2006, 2013, 4025:
            self.assertEqual(outcomes("galera", Error(number, "why")), ["unknown"] * 2, number)
        self.assertEqual(outcomes("galera", Error(1047, "not ready")), ["failed"] * 2)

    def test_valkey_follows_a_redirection_whose_code_is_in_its_text_or_in_its_class(self):
        library = mock.MagicMock(ResponseError=Error)
        for error in Error("MOVED 7 b:2"), type("MovedError", (Error,), {})("7 b:2"):
            library.Connection().read_response.side_effect = [error, b"v"]
            self.assertEqual(client_class("valkey", redis=library)("a", 1, 1).read("k"), {"value": b"v"})
            library.Connection.assert_called_with("b", 2, socket_timeout=1)

    def test_mongodb_makes_no_local_read_at_a_secondary(self):
        library = mock.MagicMock()
        library.MongoClient().is_primary = False
        with mock.patch.object(sys, "argv", ["client.py", "serve", "1", "local"]), self.assertRaises(Failed):
            client_class("mongodb", pymongo=library)("a", 1, 1).read("k")

    def test_mongodb_knows_a_refused_read_by_either_of_its_names(self):
        for name in "NotMasterError", "NotPrimaryError":
            library = mock.MagicMock(errors=mock.Mock(["ConnectionFailure", "OperationFailure", "ConfigurationError"]))
            setattr(library.errors, name, Error)
            library.MongoClient().test.documents.find_one.side_effect = Error
            with mock.patch.object(sys, "argv", ["client.py", "serve", "1", "local"]), self.assertRaises(Failed):
                client_class("mongodb", pymongo=library)("a", 1, 1).read("k")

    def test_garage_reads_every_page_of_a_listing(self):
        pages = {
            None: "<Key>k/1</Key><IsTruncated>true</IsTruncated><NextContinuationToken>t</NextContinuationToken>",
            "t": "<Key>k/2</Key><IsTruncated>false</IsTruncated>",
        }
        with mock.patch("http.client.HTTPConnection"):
            client = client_class("garage")("a", 1, 1)
        client.request = lambda _, key, query: ("", f"<List>{pages[query.get('continuation-token')]}</List>".encode())
        self.assertEqual(client.scan_list("k", {"from": 0, "to": 9}, {}), {"names": [1, 2]})
