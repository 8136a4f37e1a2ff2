"""An S3 bucket as registers and listings. Each request goes once to one node, and large values go in parts."""

import hashlib
import hmac
import http.client
import time
from typing import Any
from urllib.parse import quote, urlencode
from xml.etree import ElementTree

from faultline_adapter import Unknown, serve

KEY_ID, SECRET = f"GK{1:024}", f"{1:064}"
BUCKET = REGION = "test"
# The least that S3 takes for any part but the last.
PART_BYTES = 5 << 20


class Client:
    models = ["eventual", "scan"]

    def __init__(self, host: str, port: int, timeout: float) -> None:
        self.host = f"{host}:{port}"
        self.connection = http.client.HTTPConnection(host, port, timeout=timeout)
        self.connection.connect()

    def close(self) -> None:
        self.connection.close()

    def ready(self) -> None:
        self.write("ready", "yes")

    def read(self, key: str) -> dict:
        try:
            return {"value": self.request("GET", key)[1]}
        except NoSuchKey:
            return {"value": None}

    def write(self, key: str, value: str) -> None:
        if len(value) <= PART_BYTES:
            self.request("PUT", key, body=value.encode())
            return
        (upload,) = texts(self.request("POST", key, {"uploads": ""})[1], "UploadId")
        parts = ""
        for number, start in enumerate(range(0, len(value), PART_BYTES), 1):
            part = value[start : start + PART_BYTES].encode()
            tag, _ = self.request("PUT", key, {"partNumber": number, "uploadId": upload}, part)
            parts += f"<Part><PartNumber>{number}</PartNumber><ETag>{tag}</ETag></Part>"
        body = f"<CompleteMultipartUpload>{parts}</CompleteMultipartUpload>".encode()
        # S3 may report this request's failure in the body of a 200.
        if not texts(self.request("POST", key, {"uploadId": upload}, body)[1], "ETag"):
            raise Unknown("the upload was not completed")

    def delete(self, key: str) -> None:
        self.request("DELETE", key)

    def eventual_read(self, key: str, args: Any, settings: dict) -> dict:
        return self.read(key)

    eventual_settled_read = eventual_read

    def eventual_write(self, key: str, args: dict, settings: dict) -> str:
        self.write(key, args["value"])
        return "done"

    def scan_put(self, key: str, args: dict, settings: dict) -> str:
        self.write(f"{key}/{args['name']}", args["value"])
        return "done"

    def scan_delete(self, key: str, args: dict, settings: dict) -> str:
        self.delete(f"{key}/{args['name']}")
        return "done"

    def scan_list(self, key: str, args: dict, settings: dict) -> dict:
        names = (int(name.removeprefix(f"{key}/")) for name in self.list_objects(f"{key}/"))
        return {"names": [name for name in names if args["from"] <= name < args["to"]]}

    def list_objects(self, prefix: str) -> list[str]:
        """S3 may end a page anywhere, so only `IsTruncated` shows that a listing is whole."""
        names: list[str] = []
        query = {"list-type": "2", "prefix": prefix}
        while True:
            page = self.request("GET", "", query)[1]
            names += texts(page, "Key")
            if texts(page, "IsTruncated") != ["true"]:
                return names
            (query["continuation-token"],) = texts(page, "NextContinuationToken")

    def request(self, method: str, key: str, query: dict | None = None, body: bytes = b"") -> tuple[str, bytes]:
        """Returns the reply's ETag and its body."""
        path, parameters = f"/{BUCKET}/{key}", urlencode(sorted((query or {}).items()), quote_via=quote)
        self.connection.request(method, f"{path}?{parameters}", body, self.sign(method, path, parameters))
        reply = self.connection.getresponse()
        content = reply.read()
        if reply.status < 300:
            return reply.getheader("ETag", ""), content
        codes = texts(content, "Code")
        raise (NoSuchKey if codes == ["NoSuchKey"] else Unknown)(f"{method}: {reply.status} {' '.join(codes)}")

    def sign(self, method: str, path: str, parameters: str) -> dict[str, str]:
        """The headers of a request, with AWS's signature version 4."""
        now, payload = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime()), "UNSIGNED-PAYLOAD"
        headers = {"host": self.host, "x-amz-content-sha256": payload, "x-amz-date": now}
        names, scope = ";".join(headers), f"{now[:8]}/{REGION}/s3/aws4_request"
        lines = "".join(f"{name}:{value}\n" for name, value in headers.items())
        digest = hashlib.sha256("\n".join([method, path, parameters, lines, names, payload]).encode()).hexdigest()
        signature = f"AWS4{SECRET}".encode()
        for text in [*scope.split("/"), f"AWS4-HMAC-SHA256\n{now}\n{scope}\n{digest}"]:
            signature = hmac.digest(signature, text.encode(), "sha256")
        fields = f"Credential={KEY_ID}/{scope},SignedHeaders={names},Signature={signature.hex()}"
        return {**headers, "authorization": f"AWS4-HMAC-SHA256 {fields}"}


class NoSuchKey(Unknown):
    """The store says that it has no such object."""


def texts(document: bytes, tag: str) -> list[str]:
    return [element.text or "" for element in ElementTree.fromstring(document).iterfind(f".//{{*}}{tag}")]


if __name__ == "__main__":
    serve(Client)
