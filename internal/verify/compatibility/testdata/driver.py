"""Runs the operations of driver_test.go with redis-py: one JSON line in, one out."""

import json
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[4] / "examples" / "python"))

from connect import Settings, create_client, create_client_with_options
from redis.cache import CacheConfig

options = json.loads(sys.stdin.readline())
settings = Settings(
    options["addresses"], options["isCluster"], options["protocol"],
    options.get("username"), options.get("password"), options.get("caFile"),
)
constructors = {
    "documented": lambda: create_client(settings),
    "default": lambda: create_client_with_options(settings),
    "caching": lambda: create_client_with_options(settings, cache_config=CacheConfig()),
}


def run_pipeline(client, *keys):
    pipeline = client.pipeline(transaction=False)
    for key in keys:
        pipeline.set(key, key)
        pipeline.get(key)
    return pipeline.execute()[1::2]


def run_transaction(client, *commands):
    transaction = client.pipeline(transaction=True)
    for name, key in zip(commands[::2], commands[1::2]):
        transaction.set(key, key) if name == "set" else transaction.get(key)
    return transaction.execute()


operations = {
    "get": lambda client, key: client.get(key),
    "set": lambda client, key, value: client.set(key, value) and "OK",
    "setWithExpiry": lambda client, key, value: client.set(key, value, ex=60),
    "del": lambda client, key: client.delete(key),
    "mget": lambda client, *keys: client.mget_nonatomic(keys) if settings.is_cluster else client.mget(keys),
    "pipeline": run_pipeline,
    "transaction": run_transaction,
    "raw": lambda client, *command: client.execute_command(*command),
}

client = None
for line in sys.stdin:
    name, *arguments = json.loads(line)
    try:
        client = client or constructors[options["profile"]]()
        reply = {"value": operations[name](client, *arguments)}
    except Exception as error:
        reply = {"error": f"{type(error).__name__}: {error}"}
    print(json.dumps(reply, default=bytes.decode), flush=True)
