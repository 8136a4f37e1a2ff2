"""Uses what an adapter program in Python may: asyncio, threads, a child process, SQLite and OpenSSL."""

import asyncio
import hashlib
import sqlite3
import ssl
import subprocess
import time


async def echo(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    writer.write(await reader.readline())
    writer.close()


async def main() -> None:
    async with await asyncio.start_server(echo, "localhost", 9000):
        reader, writer = await asyncio.open_connection("localhost", 9000)
        writer.write(b"echoed\n")
        print((await reader.readline()).decode(), end="")
    await asyncio.to_thread(time.sleep, 1000)
    print(int(time.time()))
    print(subprocess.check_output(["sort"], input="b\na\n", text=True).split())
    database = sqlite3.connect("state.db")
    database.executescript("pragma journal_mode = wal; create table t (a); insert into t values (7)")
    print(database.execute("select a from t").fetchall())
    print(hashlib.sha256(b"abc").hexdigest()[:8])
    print(ssl.RAND_bytes(8).hex())


asyncio.run(main())
