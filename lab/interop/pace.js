// Times clients on one node of a rehearsal, before its handoff: three that send as soon as their last request is answered (a payment,
// a batch, or a hasty payment), CosmJS's sendTokens one after another, and the rehearsal's relayer, by the chains' own records.
//
//   node pace.js SCENARIO.toml OUT [more flags of changeover rehearse]
import { resolve } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

import { assertIsDeliverTxSuccess, calculateFee, coin, SigningStargateClient } from "@cosmjs/stargate";
import { TxRaw } from "cosmjs-types/cosmos/tx/v1beta1/tx.js";

import { gasPrice, guest, start, stranger } from "./rehearsal.js";

const [gas, people, mostPayments, windowMs, graceMs] = [200_000, 4, 300, 84_000, 36_000];

function spread(ms) {
  const at = (share) => ms.toSorted((a, b) => a - b)[Math.ceil(share * ms.length) - 1];
  return { count: ms.length, p50_ms: Math.round(at(0.5)), p90_ms: Math.round(at(0.9)), max_ms: Math.round(at(1)) };
}

const send = (fromAddress, toAddress, amount) => ({ typeUrl: "/cosmos.bank.v1beta1.MsgSend", value: { fromAddress, toAddress, amount: [amount] } });

async function timed(work) {
  const began = performance.now();
  await work();
  return performance.now() - began;
}

/** Counts its own sequence, and waits only for the answer to each request, which has so many calls. */
function serial(calls, hasty = false) {
  return async (chain, client, address, payee, running) => {
    const { accountNumber, sequence } = await client.getSequence(address);
    const [chainId, took] = [await client.getChainId(), []];
    while (running() && took.length * calls < mostPayments) {
      const request = [];
      for (let id = 0; id < calls; id++) {
        const data = { accountNumber, chainId, sequence: sequence + took.length * calls + id };
        const signed = await client.sign(address, [send(address, payee, coin(1, chain.denom))], calculateFee(gas, gasPrice(chain)), "", data);
        const tx = Buffer.from(TxRaw.encode(signed).finish()).toString("base64");
        request.push({ jsonrpc: "2.0", id, method: "broadcast_tx_sync", params: hasty ? { tx, hasty } : { tx } });
        await sleep(0); // or the signing of a batch would hold up the other clients
      }
      took.push(await timed(async () => {
        const answers = await (await fetch(chain.nodes[0].rpc, { method: "POST", body: JSON.stringify(request) })).json();
        const refusal = [answers].flat().find((a) => a.result?.code !== 0 && !(hasty && a.error?.data.includes("already exists")));
        if (refusal) throw new Error(JSON.stringify(refusal));
      }));
    }
    return took;
  };
}

/** Has CosmJS's own rate of polling. */
async function person(chain, client, address, payee, running) {
  const took = [];
  for (await sleep(Math.random() * 6000); running(); ) {
    took.push(await timed(async () => assertIsDeliverTxSuccess(await client.sendTokens(address, payee, [coin(1, chain.denom)], calculateFee(gas, gasPrice(chain))))));
  }
  return took;
}

/** From the block that sends a packet to the one that has its acknowledgement. One that has none by the end counts as its wait so far. */
async function roundTrips(chain, sending, running) {
  const call = (route) => fetch(`${chain.rpc}/${route}`).then((r) => r.json()).then((r) => r.result, () => undefined);
  const [sent, took] = [new Map(), []];
  let height = Number((await call("status")).sync_info.latest_block_height) + 1;
  while (running() && (sending() || sent.size > 0)) {
    const block = await call(`block_results?height=${height}`);
    if (!block) {
      await sleep(100);
      continue;
    }
    for (const { type, attributes } of (block.txs_results ?? []).flatMap((result) => result.events)) {
      const packet = attributes.filter((a) => /^packet_(sequence|src_channel|source_client)$/.test(a.key)).map((a) => a.value).sort().join();
      if (type === "send_packet" && sending()) sent.set(packet, Date.now());
      if (type === "acknowledge_packet" && sent.has(packet)) took.push(Date.now() - sent.get(packet)), sent.delete(packet);
    }
    height++;
  }
  return { ...spread([...took, ...[...sent.values()].map((since) => Date.now() - since)]), unfinished: sent.size };
}

const [scenario, out, ...flags] = process.argv.slice(2);
const { chain, link, exited } = await start({ after: (stop) => process.on("exit", stop) }, resolve(scenario), resolve(out), flags);
const funder = await guest(chain);
const clients = [serial(1), serial(50), serial(1, true), ...Array(people).fill(person)];
const wallets = await Promise.all(clients.map(() => stranger()));
const funds = coin((mostPayments + 1) * Math.ceil(gas * chain.gas_price + 1), chain.denom);
assertIsDeliverTxSuccess(await funder.client.signAndBroadcast(funder.address, wallets.map((w) => send(funder.address, w.address, funds)), 1.6));
await sleep(1000); // for the node to have that block too

const until = Date.now() + windowMs;
let over = false;
exited.then(() => (over = true));
const relayed = Promise.all([chain, link].map((end) => roundTrips(end, () => Date.now() < until, () => !over && Date.now() < until + graceMs)));
const [answers, batches, hasty, ...payments] = await Promise.all(wallets.map(async ({ wallet, address }, i) => {
  const client = await SigningStargateClient.connectWithSigner(chain.nodes[0].rpc, wallet);
  return clients[i](chain, client, address, funder.address, () => Date.now() < until);
}));
const [outward, inward] = await relayed;
console.log(JSON.stringify({ serial: spread(answers), batches: spread(batches), hasty: spread(hasty), cosmjs: spread(payments.flat()), outward, inward }));
process.exit(); // which ends the rehearsal
