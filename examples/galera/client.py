"""MariaDB Galera as registers or as transactions on lists, with one row for each key."""

import contextlib

import pymysql
from faultline_adapter import Failed, Unknown, received, serve
from pymysql.constants import CLIENT, ER

# A node outside the primary component gives this before it runs the statement.
NOT_READY = ER.UNKNOWN_COM_ERROR
# The server's own errors, and the client's two for a lost connection. Its others may come from a damaged reply.
UNKNOWN = {*range(1, 2000), *range(3000, 5000), 2006, 2013}


class Client:
    models = ["transaction"]

    def __init__(self, host, port, timeout):
        timeouts = dict(connect_timeout=timeout, read_timeout=timeout, write_timeout=timeout)
        connection = pymysql.connect(
            host=host, port=port, user="root", autocommit=True, client_flag=CLIENT.FOUND_ROWS, **timeouts
        )
        self.cursor = connection.cursor()

    def ready(self):
        self.execute("SELECT 1 FROM test.kv LIMIT 1")

    def read(self, key):
        self.execute("SELECT v FROM test.kv WHERE k = %s", key)
        row = self.cursor.fetchone()
        return {"value": row and row[0].decode("latin-1")}

    def write(self, key, value):
        self.execute("INSERT INTO test.kv VALUES (%s, %s) ON DUPLICATE KEY UPDATE v = VALUES(v)", key, value)

    def cas(self, key, expect, value):
        if expect is None:
            rows = self.execute("INSERT IGNORE INTO test.kv VALUES (%s, %s)", key, value)
        else:
            rows = self.execute("UPDATE test.kv SET v = %s WHERE k = %s AND v = %s", value, key, expect)
        return {"swapped": rows == 1}

    def transaction_txn(self, group: str, args: dict, settings: dict) -> dict:
        try:
            # BEGIN alone would commit what an earlier call of this session left open.
            self.execute("ROLLBACK")
            self.execute("BEGIN")
            results = [self.step(group, step) for step in args["steps"]]
        except Unknown as error:
            with contextlib.suppress(pymysql.Error):
                self.cursor.execute("ROLLBACK")
            raise Failed(f"before the commit: {error}") from error
        self.execute("COMMIT")
        return {"results": results}

    def step(self, group: str, step: dict) -> dict | str:
        ((kind, fields),) = step.items()
        key = f"{group}/{fields['key']}"
        if kind == "append":
            append = "ON DUPLICATE KEY UPDATE v = CONCAT(v, ',', VALUES(v))"
            self.execute(f"INSERT INTO test.kv VALUES (%s, %s) {append}", key, fields["value"])
            return "written"
        joined = self.read(key)["value"]
        values = [] if joined is None else joined.split(",")
        for value in values:
            received(value, fields["key"])
        return {"list": values}

    def execute(self, statement, *values):
        if not self.cursor.connection.open:
            raise Failed("the connection has been lost")
        try:
            return self.cursor.execute(statement, values or None)
        except pymysql.Error as error:
            number = error.args[0] if error.args else None
            if number == NOT_READY:
                raise Failed(str(error)) from error
            if number in UNKNOWN:
                raise Unknown(str(error)) from error
            raise


if __name__ == "__main__":
    serve(Client)
