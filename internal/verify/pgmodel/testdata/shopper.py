"""Reads product pages with redis-py at a fixed rate, and prints one JSON line for each page, until SIGTERM.

Usage: shopper.py ADDRESS cluster|standalone PRODUCT_COUNT PAGES_PER_SECOND PRODUCTS_PER_PAGE KEY_FORMAT...
"""

import json
import random
import signal
import sys
import threading
import time

from connect import Settings, create_client
from redis.exceptions import RedisClusterException, RedisError


def convert_reply(key: str, reply: object) -> dict[str, object]:
    """Returns the fields of a fresh LS.GET reply, or any other reply as an error."""
    if not isinstance(reply, list) or reply[2] != b"fresh":
        return {"key": key, "error": f"{type(reply).__name__}: {reply}"}
    value = "(nil)" if reply[0] is None else reply[0].decode()
    return {"key": key, "value": value, "version": reply[1], "source": reply[3].decode()}


def main() -> None:
    address, mode, product_count, pages_per_second, products_per_page, *key_formats = sys.argv[1:]
    client = create_client(Settings([address], is_cluster=mode == "cluster", protocol=2))
    stopped = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stopped.set())
    scheduled_at = time.time_ns()
    while not stopped.is_set():
        scheduled_at += 10**9 // int(pages_per_second)
        time.sleep(max(scheduled_at - time.time_ns(), 0) / 1e9)
        product_ids = {int(int(product_count) ** random.random()) for _ in range(int(products_per_page))}
        keys = [key_format % product_id for product_id in product_ids for key_format in key_formats]
        sent_at = time.time_ns()
        try:
            pipeline = client.pipeline(transaction=False)
            for key in keys:
                pipeline.execute_command("LS.GET", key)
            replies = pipeline.execute(raise_on_error=False)
        except (RedisError, RedisClusterException) as error:
            replies = [error] * len(keys)
        times = {"scheduledAt": scheduled_at, "sentAt": sent_at, "repliedAt": time.time_ns()}
        print(json.dumps({**times, "replies": list(map(convert_reply, keys, replies))}), flush=True)


if __name__ == "__main__":
    main()
