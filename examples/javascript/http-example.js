// Writes a price over HTTP, and reads it in a batch. For TLS, set NODE_EXTRA_CA_CERTS to the CA file.
const { LODESTAR_URL = "http://127.0.0.1:7401", LODESTAR_PASSWORD } = process.env;

/** @typedef {{ status: number, version?: number, state?: string, value?: string, error?: string }} KeyResult */

/**
 * @param {string} method
 * @param {string} path
 * @param {string | URLSearchParams} body
 * @returns {Promise<Response>}
 */
async function sendRequest(method, path, body) {
  const headers = LODESTAR_PASSWORD ? { Authorization: `Bearer ${LODESTAR_PASSWORD}` } : undefined;
  const response = await fetch(LODESTAR_URL + path, { method, headers, body, signal: AbortSignal.timeout(1500) });
  if (!response.ok) {
    throw new Error(`${method} ${path} returned ${response.status}: ${await response.text()}`);
  }
  return response;
}

await sendRequest("PUT", `/v1/keys/${encodeURIComponent("price:{42}")}`, "19.99");
const form = new URLSearchParams([["key", "price:{42}"], ["key", "stock:{42}"], ["strict", "true"]]);
const response = await sendRequest("POST", "/v1/batch", form);
const [price] = /** @type {{ results: KeyResult[] }} */ (await response.json()).results;
if (price.value === undefined) {
  throw new Error(`cannot read the price: ${JSON.stringify(price)}`);
}
console.log(`price ${Buffer.from(price.value, "base64")} is ${price.state} at version ${price.version}`);
