import { Cluster, Redis } from "ioredis";
import { TIMEOUT_MS, getSeeds, getTlsOptions } from "./settings.js";

/**
 * Returns an ioredis client that never resends a write, and that leaves a hung node.
 * @param {import("./settings.js").Settings} settings
 * @returns {Redis | Cluster}
 */
export function createIoredis(settings) {
  const { protocol, username, password } = settings;
  const redisOptions = {
    protocol,
    username,
    password,
    tls: getTlsOptions(settings),
    autoResendUnfulfilledCommands: false,
    maxRetriesPerRequest: 0,
    commandTimeout: TIMEOUT_MS,
    socketTimeout: TIMEOUT_MS,
    connectTimeout: TIMEOUT_MS,
  };
  const seeds = getSeeds(settings);
  if (!settings.isCluster) {
    return new Redis({ ...seeds[0], ...redisOptions });
  }
  const cluster = new Cluster(seeds, {
    redisOptions,
    retryDelayOnFailover: 0,
    slotsRefreshInterval: 2000,
    commandTimeoutIncludesOfflineQueue: true,
  });
  // A command only times out, and ioredis's own message omits the cause, such as WRONGPASS.
  return cluster.on("error", (error) => console.error(`ioredis: ${"lastNodeError" in error ? error.lastNodeError : error}`));
}
