// Writes a price with ioredis, and reads that write.
import { createIoredis } from "./connect-ioredis.js";
import { readSettings } from "./settings.js";

const client = createIoredis(readSettings());
try {
  const written = /** @type {number} */ (await client.call("LS.SET", "price:{42}", "19.99"));
  const reply = await client.call("LS.GET", "price:{42}", "MINVERSION", written);
  const [value, version, state] = /** @type {[string | null, number, string, string]} */ (reply);
  console.log(`price ${value} is ${state} at version ${version}`);
} finally {
  client.disconnect();
}
