// Writes a price with node-redis, and reads that write.
import { NodeRedis, sendCommand } from "./connect-node-redis.js";
import { readSettings } from "./settings.js";

const redis = new NodeRedis(readSettings());
try {
  const written = await redis.run((client) => sendCommand(client, "LS.SET", "price:{42}", "19.99"));
  const reply = await redis.run((client) => sendCommand(client, "LS.GET", "price:{42}", "MINVERSION", String(written)));
  const [value, version, state] = /** @type {[string | null, number, string, string]} */ (reply);
  console.log(`price ${value} is ${state} at version ${version}`);
} finally {
  redis.close();
}
