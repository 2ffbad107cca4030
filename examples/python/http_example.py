"""Writes a price over HTTP, and reads it in a batch. It needs only the standard library."""

import base64
import json
import os
import ssl
from urllib.parse import quote, urlencode
from urllib.request import Request, urlopen

BASE_URL = os.environ.get("LODESTAR_URL", "http://127.0.0.1:7401")
TOKEN = os.environ.get("LODESTAR_PASSWORD")
TLS_CONTEXT = ssl.create_default_context(cafile=os.environ.get("LODESTAR_CA_FILE"))


def send_request(method: str, path: str, body: bytes) -> bytes:
    headers = {"Authorization": f"Bearer {TOKEN}"} if TOKEN else {}
    with urlopen(Request(BASE_URL + path, body, headers, method=method), timeout=1.5, context=TLS_CONTEXT) as response:
        return bytes(response.read())


def main() -> None:
    send_request("PUT", "/v1/keys/" + quote("price:{42}", safe=""), b"19.99")
    form = urlencode({"key": ["price:{42}", "stock:{42}"], "strict": "true"}, doseq=True)
    price, _stock = json.loads(send_request("POST", "/v1/batch", form.encode()))["results"]
    if price["status"] != 200:
        raise SystemExit(f"cannot read the price: {price}")
    print(f"price {base64.b64decode(price['value']).decode()} is {price['state']} at version {price['version']}")


if __name__ == "__main__":
    main()
