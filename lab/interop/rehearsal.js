// Runs a rehearsal, and looks at it only as an outsider can: through endpoints.json and the RPC.
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { createWriteStream } from "node:fs";
import { mkdir, readFile, rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";

import { DirectSecp256k1HdWallet } from "@cosmjs/proto-signing";
import { GasPrice, SigningStargateClient } from "@cosmjs/stargate";

export const root = join(import.meta.dirname, "..", "..");

// "standard", "fast" or "mixed". Without it the scenario decides.
const kind = process.env.CHANGEOVER_NODE;

// Another chain's daemon to rehearse, in place of the example's. It may run the SDK's own start, so the chain gets a full node.
const daemon = process.env.CHANGEOVER_DAEMON;

/** Starts the changeover tool, from the folder CHANGEOVER_BIN if that is set, and stops it when the test ends. Its output goes to a log. */
export function changeover(t, log, ...args) {
  const child = spawn(join(process.env.CHANGEOVER_BIN ?? join(root, "bin"), "changeover"), args, { cwd: root });
  const output = createWriteStream(log);
  child.stdout.pipe(output, { end: false });
  child.stderr.pipe(output, { end: false });
  const exited = once(child, "close").then(([code]) => (output.end(), code));
  t.after(() => (child.kill("SIGINT"), exited));
  return exited;
}

/** Starts the rehearsal of interop/scenarios/NAME.toml, with any keys set otherwise, and resolves once its network is up. */
export async function rehearse(t, name, { folder = name, set = /** @type {string[]} */ ([]) } = {}) {
  const out = join(root, "out", "interop", folder);
  await rm(out, { recursive: true, force: true });
  const flags = [...(kind ? ["--set", `chain.node=${kind}`] : []), ...(daemon ? ["--daemon", daemon, "--set", "chain.full_node=true"] : [])];
  return start(t, join(import.meta.dirname, "scenarios", `${name}.toml`), out, [...flags, ...set.flatMap((key) => ["--set", key])]);
}

/** Starts any rehearsal, in a folder that no other has used. */
export async function start(t, scenario, out, flags = []) {
  await mkdir(join(out, ".."), { recursive: true });
  const exited = changeover(t, `${out}.log`, "rehearse", scenario, "--out", out, ...flags);
  let over = false;
  exited.then(() => (over = true));

  const log = () => readFile(`${out}.log`, "utf8");
  /** Polls until probe gives something truthy. The scenario's own limit is the deadline. */
  async function until(what, probe) {
    while (!over) {
      const found = await probe();
      if (found) return found;
      await sleep(250);
    }
    throw new Error(`the rehearsal ended before ${what}:\n${await log()}`);
  }

  const text = await until("its network was up", () => readFile(join(out, "endpoints.json"), "utf8").catch(() => null));
  const [chain, , link] = JSON.parse(text).chains;
  const oldSet = await signers(chain);
  /** Whether the newest block was signed by none of the validators that the chain began with. */
  const switched = async () => (await signers(chain)).every((address) => !oldSet.includes(address));
  return { out, chain, link, exited, log, until, switched };
}

async function signers(chain) {
  const { result } = await (await fetch(`${chain.rpc}/commit`)).json();
  return result.signed_header.commit.signatures.map((s) => s.validator_address).filter(Boolean);
}

/** Runs one of the project's programs, which prints JSON. */
export const run = async (path, ...args) => JSON.parse((await promisify(execFile)(join(root, path), args.map(String))).stdout);

export const ask = async (node, route) => (await fetch(`${node.rpc}/${route}`)).json();

/** Has the verifiers in Rust, which trust a commit, judge an export and a node's tip. */
export async function verify(node, trusted, out, exported) {
  const file = join(out, "handoff.json");
  await writeFile(file, JSON.stringify(exported));
  return run(".tools/verifiers", node.rpc, trusted.height, trusted.block_id.hash, file);
}

export const gasPrice = (chain) => `${chain.gas_price}${chain.denom}`;

/** Connects CosmJS to a chain, as the funded guest. */
export async function guest(chain) {
  const wallet = await DirectSecp256k1HdWallet.fromMnemonic(chain.mnemonic, { prefix: chain.prefix });
  const [{ address }] = await wallet.getAccounts();
  const options = { gasPrice: GasPrice.fromString(gasPrice(chain)), broadcastPollIntervalMs: 250 };
  return { wallet, address, client: await SigningStargateClient.connectWithSigner(chain.rpc, wallet, options) };
}

/** Makes a wallet that holds nothing. */
export async function stranger(prefix = "cosmos") {
  const wallet = await DirectSecp256k1HdWallet.generate(12, { prefix });
  const [{ address }] = await wallet.getAccounts();
  return { wallet, address };
}
