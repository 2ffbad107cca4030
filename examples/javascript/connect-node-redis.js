import { ErrorReply, createClient, createCluster } from "redis";
import { TIMEOUT_MS, getSeeds, getTlsOptions } from "./settings.js";

/** @typedef {import("redis").RedisClientType<{}, {}, {}, 2 | 3> | import("redis").RedisClusterType<{}, {}, {}, 2 | 3>} Client */

/**
 * node-redis never resends a write. It has no timeout for a command that it has
 * sent, and no periodic refresh of the slot map, so this replaces the client after a failure.
 */
export class NodeRedis {
  /** @type {{ client: Client, connected: Promise<unknown> } | undefined} */
  #current;
  #connectionCount = 0;

  /** @param {import("./settings.js").Settings} settings */
  constructor(settings) {
    this.settings = settings;
  }

  /**
   * @template T
   * @param {(client: Client) => Promise<T>} operation
   * @returns {Promise<T>}
   */
  async run(operation) {
    const current = (this.#current ??= this.#connect());
    /** @type {NodeJS.Timeout | undefined} */
    let timer;
    /** @type {Promise<never>} */
    const timeout = new Promise((_, reject) => {
      timer = setTimeout(reject, TIMEOUT_MS, new Error(`no reply within the timeout of ${TIMEOUT_MS} ms`));
    });
    try {
      return await Promise.race([current.connected.then(() => operation(current.client)), timeout]);
    } catch (error) {
      if (this.#current === current && !(error instanceof ErrorReply)) {
        this.close();
      }
      throw error;
    } finally {
      clearTimeout(timer);
    }
  }

  /** @returns {void} */
  close() {
    if (this.#current?.client.isOpen) {
      this.#current.client.destroy();
    }
    this.#current = undefined;
  }

  /** @returns {{ client: Client, connected: Promise<unknown> }} */
  #connect() {
    const { isCluster, protocol: RESP, username, password } = this.settings;
    const tls = getTlsOptions(this.settings);
    const socket = { reconnectStrategy: /** @type {const} */ (false), ...(tls && { tls: /** @type {const} */ (true), ...tls }) };
    // A cluster client starts with the next seed, because the last one may be hung.
    const seeds = getSeeds(this.settings);
    const first = this.#connectionCount++ % seeds.length;
    const rootNodes = [...seeds.slice(first), ...seeds.slice(0, first)].map((seed) => ({ socket: seed }));
    const client = isCluster
      ? createCluster({ RESP, rootNodes, minimizeConnections: true, defaults: { username, password, socket } })
      : createClient({ RESP, username, password, socket: { ...seeds[0], ...socket } });
    // A cluster client reports why it cannot connect, such as a wrong password, only as an event.
    let lastError = "";
    client.on("error", (error) => (lastError = String(error)));
    const connected = client.connect().catch((cause) => {
      throw new Error(`cannot connect: ${lastError || cause}`, { cause });
    });
    return { client, connected };
  }
}

/**
 * Sends a command that node-redis has no method for, such as LS.GET, to the owner of key.
 * @param {Client} client
 * @param {string} name
 * @param {string} key
 * @param {...string} rest
 * @returns {Promise<unknown>}
 */
export function sendCommand(client, name, key, ...rest) {
  const command = [name, key, ...rest];
  return "masters" in client ? client.sendCommand(key, false, command) : client.sendCommand(command);
}
