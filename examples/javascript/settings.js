import { readFileSync } from "node:fs";

/** This exceeds the node's request timeout of 1 s. */
export const TIMEOUT_MS = 1500;

/**
 * How to reach a region. A standalone client uses the first address.
 * @typedef {object} Settings
 * @property {string[]} addresses
 * @property {boolean} isCluster
 * @property {2 | 3} protocol
 * @property {string} [username]
 * @property {string} [password]
 * @property {string} [caFile]
 */

/** @returns {Settings} the settings in the LODESTAR_ environment variables */
export function readSettings() {
  const { LODESTAR_ADDRESSES = "127.0.0.1:7400", LODESTAR_USERNAME, LODESTAR_PASSWORD, LODESTAR_CA_FILE } = process.env;
  return {
    addresses: LODESTAR_ADDRESSES.split(","),
    isCluster: true,
    protocol: 3,
    username: LODESTAR_USERNAME,
    password: LODESTAR_PASSWORD,
    caFile: LODESTAR_CA_FILE,
  };
}

/**
 * @param {Settings} settings
 * @returns {{ host: string, port: number }[]}
 */
export function getSeeds({ addresses }) {
  return addresses.map((address) => {
    const index = address.lastIndexOf(":");
    return { host: address.slice(0, index), port: Number(address.slice(index + 1)) };
  });
}

/**
 * @param {Settings} settings
 * @returns {{ ca: Buffer } | undefined}
 */
export function getTlsOptions({ caFile }) {
  return caFile ? { ca: readFileSync(caFile) } : undefined;
}
