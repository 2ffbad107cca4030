"""Creates redis-py clients that never resend a write, and that leave a hung node."""

import os
from dataclasses import dataclass
from typing import Any, NoReturn

from redis import Redis, RedisCluster
from redis.backoff import NoBackoff
from redis.cluster import ClusterNode, ClusterPipeline
from redis.exceptions import ConnectionError as RedisConnectionError
from redis.retry import Retry

# This exceeds the node's request timeout of 1 s.
TIMEOUT_SECONDS = 1.5


@dataclass
class Settings:
    """How to reach a region. A standalone client uses the first address."""

    addresses: list[str]
    is_cluster: bool = True
    protocol: int = 3
    username: str | None = None
    password: str | None = None
    ca_file: str | None = None


def refuse_resend(name: str, *_arguments: object, **_options: object) -> NoReturn:
    raise RedisConnectionError(f"pipelined {name} failed and was not sent again; a write may have been applied")


class NoResendCluster(RedisCluster):
    """RedisCluster's pipelines resend each command after a connection error, whatever retry is. These do not."""

    def pipeline(self, transaction: bool | None = None, shard_hint: None = None) -> ClusterPipeline:
        pipeline: ClusterPipeline = super().pipeline(transaction, shard_hint)  # type: ignore[no-untyped-call]
        pipeline.parent_execute_command = refuse_resend
        # The resend would have refreshed the slot map.
        pipeline.reinitialize_steps = 1
        return pipeline


def read_settings() -> Settings:
    """Reads the LODESTAR_ environment variables."""
    return Settings(
        addresses=os.environ.get("LODESTAR_ADDRESSES", "127.0.0.1:7400").split(","),
        username=os.environ.get("LODESTAR_USERNAME"),
        password=os.environ.get("LODESTAR_PASSWORD"),
        ca_file=os.environ.get("LODESTAR_CA_FILE"),
    )


def create_client(settings: Settings) -> Redis | RedisCluster:
    """Returns a client with the settings that Lodestar needs."""
    return create_client_with_options(
        settings,
        NoResendCluster,
        retry=Retry(NoBackoff(), retries=0),
        socket_timeout=TIMEOUT_SECONDS,
        socket_connect_timeout=TIMEOUT_SECONDS,
        # By default the nodes of the last slot map replace the seeds, and all of those may stop.
        **({"dynamic_startup_nodes": False} if settings.is_cluster else {}),
    )


def create_client_with_options(
    settings: Settings, cluster_class: type[RedisCluster] = RedisCluster, **options: Any
) -> Redis | RedisCluster:
    """Returns a client that has redis-py's defaults, except for options."""
    options |= {"protocol": settings.protocol, "username": settings.username, "password": settings.password}
    if settings.ca_file:
        options |= {"ssl": True, "ssl_ca_certs": settings.ca_file}
    seeds = [(host, int(port)) for host, port in (address.rsplit(":", 1) for address in settings.addresses)]
    if not settings.is_cluster:
        return Redis(*seeds[0], **options)
    return cluster_class(startup_nodes=[ClusterNode(*seed) for seed in seeds], **options)
