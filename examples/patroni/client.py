"""PostgreSQL as registers: one row for each key, and one autocommitted statement for each operation.

Only a primary is asked, even to read, since a standby promises nothing about how fresh it is.
"""

import functools
import select
from typing import Any

import psycopg2
import psycopg2.errors
from faultline_adapter import Failed, Unknown, serve

# Only the text tells a lost connection from a damaged reply: both may be an OperationalError with no code.
CONNECTION_LOST = (
    "server closed the connection",
    "could not receive data",
    "could not send data",
    "no connection to the server",
    "connection not open",
    "already closed",
)


def wait(milliseconds: int, connection: Any) -> None:
    """Waits for the server in place of libpq, which has no timeout for a reply."""
    while (state := connection.poll()) != psycopg2.extensions.POLL_OK:
        socket = select.poll()
        socket.register(connection, select.POLLIN if state == psycopg2.extensions.POLL_READ else select.POLLOUT)
        if not socket.poll(milliseconds):
            raise TimeoutError("timed out")


class Client:
    def __init__(self, host, port, timeout):
        milliseconds = int(timeout * 1000)
        psycopg2.extensions.set_wait_callback(functools.partial(wait, milliseconds))
        connection = psycopg2.connect(host=host, port=port, user="postgres", tcp_user_timeout=milliseconds)
        connection.autocommit = True
        self.address, self.cursor = f"{host}:{port}", connection.cursor()

    def ready(self):
        self.execute("SELECT 1 FROM kv LIMIT 1")

    def leader(self, nodes):
        self.execute("SELECT pg_is_in_recovery()")
        return {"leader": None if self.cursor.fetchone()[0] else self.address}

    def read(self, key):
        self.execute("SELECT pg_is_in_recovery(), (SELECT v FROM kv WHERE k = %s)", (key,))
        is_standby, value = self.cursor.fetchone()
        if is_standby:
            raise Failed("this node is a standby")
        return {"value": value}

    def write(self, key, value):
        self.change("INSERT INTO kv VALUES (%s, %s) ON CONFLICT (k) DO UPDATE SET v = excluded.v", key, value)

    def cas(self, key, expect, value):
        if expect is None:
            rows = self.change("INSERT INTO kv VALUES (%s, %s) ON CONFLICT DO NOTHING", key, value)
        else:
            rows = self.change("UPDATE kv SET v = %s WHERE k = %s AND v = %s", value, key, expect)
        return {"swapped": rows == 1}

    def change(self, statement, *values):
        notices = self.cursor.connection.notices
        notices.clear()
        self.execute(statement, values)
        # A commit whose wait for a synchronous standby is cut short succeeds, with only a warning.
        if notices:
            raise RuntimeError(notices[0].strip())
        return self.cursor.rowcount

    def execute(self, statement, values=None):
        try:
            self.cursor.execute(statement, values)
        except psycopg2.errors.ReadOnlySqlTransaction as error:
            raise Failed("this node is a standby") from error
        except psycopg2.Error as error:
            if error.pgcode or any(text in str(error) for text in CONNECTION_LOST):
                raise Unknown(str(error)) from error
            raise


if __name__ == "__main__":
    serve(Client)
