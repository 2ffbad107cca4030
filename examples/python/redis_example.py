"""Writes a price with redis-py, and reads that write."""

from connect import create_client, read_settings


def main() -> None:
    with create_client(read_settings()) as client:
        version: int = client.execute_command("LS.SET", "price:{42}", "19.99")
        value, version, state, _source = client.execute_command("LS.GET", "price:{42}", "MINVERSION", version)
        print(f"price {value.decode()} is {state.decode()} at version {version}")


if __name__ == "__main__":
    main()
