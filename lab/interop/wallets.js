// Pays with stock CosmJS through each single node of a rehearsal, and counts the calls that
// threw though the payment was saved: each is a user who may pay twice.
//
//   node wallets.js SCENARIO.toml OUT [more flags of changeover rehearse]
import { resolve } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

import { decodeTxRaw } from "@cosmjs/proto-signing";
import { assertIsDeliverTxSuccess, calculateFee, coin, SigningStargateClient } from "@cosmjs/stargate";

import { gasPrice, guest, start, stranger } from "./rehearsal.js";

const walletsPerNode = 4;
const gas = 200_000;
const mostPayments = 1000;
// What happens this close to the network's end may be due to that, and is not counted.
const closingMs = 10_000;

/** Gives each node, and the gateway, some wallets, with money. */
async function fund(chain) {
  const { client, address } = await guest(chain);
  const nodes = [...chain.nodes, { name: "gateway", rpc: chain.rpc }];
  const wallets = await Promise.all(nodes.flatMap((node) => Array.from({ length: walletsPerNode }, async () => ({ node, ...(await stranger()) }))));
  const amount = [coin(mostPayments * Math.ceil(gas * chain.gas_price + 1), chain.denom)];
  const sends = wallets.map((w) => ({ typeUrl: "/cosmos.bank.v1beta1.MsgSend", value: { fromAddress: address, toAddress: w.address, amount } }));
  assertIsDeliverTxSuccess(await client.signAndBroadcast(address, sends, 1.6));
  return { wallets, payee: address };
}

/** Makes one payment after another, with CosmJS's own timeout and rate of polling. Each has a memo of its own. */
async function pay(chain, { node, wallet, address }, payee, running) {
  const payments = [];
  let client;
  await sleep(Math.random() * 3000);
  while (running()) {
    client ??= await SigningStargateClient.connectWithSigner(node.rpc, wallet).catch(() => undefined); // new nodes start late
    if (client) {
      const payment = { node: node.name, memo: `${address} ${payments.length}` };
      const fee = calculateFee(gas, gasPrice(chain));
      await client.sendTokens(address, payee, [coin(1, chain.denom)], fee, payment.memo).catch((error) => (payment.error = error));
      payments.push({ ...payment, ended: Date.now() });
      if (!payment.error) continue;
    }
    await sleep(1000);
  }
  return payments;
}

/** Reads every block through the chain's stable address, for as long as there are any. */
async function follow(chain, running) {
  const memos = new Set();
  const block = (query) => fetch(`${chain.rpc}/block${query}`).then((r) => r.json()).then((r) => r.result?.block, () => undefined);
  let height = Number((await block("")).header.height);
  let lastBlock;
  while (running()) {
    const next = await block(`?height=${height}`);
    if (!next) {
      await sleep(250);
      continue;
    }
    for (const tx of next.data.txs ?? []) memos.add(decodeTxRaw(Buffer.from(tx, "base64")).body.memo);
    [height, lastBlock] = [height + 1, Date.now()];
  }
  return { memos, lastBlock };
}

const reasonOf = ({ node, error }) => `${node}: ${error.message.replace(/[0-9A-F]{64}|cosmos1\w+|\d+/g, "N").slice(0, 140)}`;

/** Pays until the rehearsal ends, and returns the figures. */
export async function measure({ chain, exited }) {
  let over = false;
  exited.then(() => (over = true));
  const running = () => !over;
  const { wallets, payee } = await fund(chain);
  const [{ memos, lastBlock }, ...made] = await Promise.all([follow(chain, running), ...wallets.map((w) => pay(chain, w, payee, running))]);

  const payments = made.flat().filter((p) => p.ended < lastBlock - closingMs);
  const threw = payments.filter((p) => p.error);
  const misled = threw.filter((p) => memos.has(p.memo));
  const reasons = {};
  for (const payment of misled) reasons[reasonOf(payment)] = (reasons[reasonOf(payment)] ?? 0) + 1;
  return { saved: payments.filter((p) => memos.has(p.memo)).length, threw: threw.length, threwButSaved: misled.length, reasons };
}

if (process.argv[1] === import.meta.filename) {
  const [scenario, out, ...flags] = process.argv.slice(2);
  const rehearsal = await start({ after: (stop) => process.on("exit", stop) }, resolve(scenario), resolve(out), flags);
  console.log(JSON.stringify({ ...(await measure(rehearsal)), rehearsalExit: await rehearsal.exited }, null, 2));
}
