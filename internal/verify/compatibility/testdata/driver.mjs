// Runs the operations of driver_test.go with ioredis or node-redis: one JSON line in, one out.
import { createRequire } from "node:module";
import { createInterface } from "node:readline";
import { getSeeds, getTlsOptions } from "../../../../examples/javascript/settings.js";

const examplesUrl = new URL("../../../../examples/javascript/", import.meta.url);
const require = createRequire(examplesUrl);
const lines = createInterface({ input: process.stdin })[Symbol.asyncIterator]();
const settings = JSON.parse((await lines.next()).value);
const { isCluster, protocol, username, password, profile } = settings;
const seeds = getSeeds(settings);
const tls = getTlsOptions(settings);
// ioredis reports the cause of a failed connection only as an event.
let connectionError = "";

function queueCommands(transaction, commands) {
  for (let index = 0; index < commands.length; index += 2) {
    const key = commands[index + 1];
    commands[index] === "set" ? transaction.set(key, key) : transaction.get(key);
  }
  return transaction;
}

async function connectIoredis() {
  const { Cluster, Redis } = require("ioredis");
  const { createIoredis } = await import(new URL("connect-ioredis.js", examplesUrl));
  const redisOptions = { protocol, username, password, tls };
  const createDefault = () => (isCluster ? new Cluster(seeds, { redisOptions }) : new Redis({ ...seeds[0], ...redisOptions }));
  const client = profile === "documented" ? createIoredis(settings) : createDefault();
  client.on("error", (error) => (connectionError = `${error} ${error.lastNodeError ?? ""}`));
  const operations = {
    get: (key) => client.get(key),
    set: (key, value) => client.set(key, value),
    setWithExpiry: (key, value) => client.set(key, value, "EX", 60),
    del: (key) => client.del(key),
    mget: (...keys) => client.mget(keys),
    raw: (...command) => client.call(...command),
    async transaction(...commands) {
      const replies = await queueCommands(client.multi(), commands).exec();
      const failure = replies.find(([error]) => error);
      if (failure) throw failure[0];
      return replies.map(([, value]) => value);
    },
    async pipeline(...keys) {
      const replies = await client.pipeline(keys.flatMap((key) => [["set", key, key], ["get", key]])).exec();
      const failure = replies.find(([error]) => error);
      if (failure) throw failure[0];
      return keys.map((_, index) => replies[2 * index + 1][1]);
    },
  };
  return (name, parameters) => operations[name](...parameters);
}

async function connectNodeRedis() {
  const { createClient, createCluster } = require("redis");
  const { NodeRedis, sendCommand } = await import(new URL("connect-node-redis.js", examplesUrl));
  const operations = {
    get: (client, key) => client.get(key),
    set: (client, key, value) => client.set(key, value),
    setWithExpiry: (client, key, value) => client.set(key, value, { expiration: { type: "EX", value: 60 } }),
    del: (client, key) => client.del(key),
    mget: (client, ...keys) => client.mGet(keys),
    raw: sendCommand,
    transaction: (client, ...commands) => queueCommands(client.multi(), commands).exec(),
    pipeline: async (client, ...keys) =>
      (await Promise.all(keys.flatMap((key) => [client.set(key, key), client.get(key)]))).filter((_, index) => index % 2),
  };
  if (profile === "documented") {
    const redis = new NodeRedis(settings);
    return (name, parameters) => redis.run((client) => operations[name](client, ...parameters));
  }
  const socket = tls ? { tls: true, ...tls } : {};
  const common = { RESP: protocol, ...(profile === "caching" && { clientSideCache: {} }) };
  const client = isCluster
    ? createCluster({ ...common, rootNodes: seeds.map((seed) => ({ socket: seed })), defaults: { username, password, socket } })
    : createClient({ ...common, username, password, socket: { ...seeds[0], ...socket } });
  // By default, connect() retries a refused handshake forever.
  await new Promise((resolve, reject) => client.on("error", reject).on("node-error", reject).connect().then(resolve, reject));
  return (name, parameters) => operations[name](client, ...parameters);
}

let execute;
for await (const line of lines) {
  const [name, ...parameters] = JSON.parse(line);
  try {
    execute ??= await { ioredis: connectIoredis, "node-redis": connectNodeRedis }[process.argv[2]]();
    console.log(JSON.stringify({ value: await execute(name, parameters) }));
  } catch (error) {
    console.log(JSON.stringify({ error: `${error} ${connectionError}` }));
  }
}
process.exit(0);
