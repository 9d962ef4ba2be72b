import assert from "node:assert/strict";
import { readFile, rm } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";

import { assertIsDeliverTxSuccess, coin } from "@cosmjs/stargate";

import { guest, root, start, stranger } from "./rehearsal.js";
import { channelTo, gasMargin, transfer, vouchers } from "./transfers.js";

// "make sdk50" builds both. Each is CosmWasm's own daemon with the module, on the SDK's own start command.
const daemons = { "0.50": "bin/sdk50/after", 0.53: "bin/sdk50/next/after" };

const sequenceOf = ({ events }) => Number(events.find(({ type }) => type === "send_packet").attributes.find(({ key }) => key === "packet_sequence").value);

/** Whether a chain has seen every packet up to a sequence acknowledged, which deletes their commitments. The rehearsal's probes are among them. */
async function acknowledged(from, to, last) {
  const { port, channel } = channelTo(from, to);
  for (let sequence = last; sequence > 0; sequence--) {
    const key = Buffer.from(`commitments/ports/${port}/channels/${channel}/sequences/${sequence}`).toString("hex");
    const { result } = await (await fetch(`${from.rpc}/abci_query?path="/store/ibc/key"&data=0x${key}`)).json();
    assert.equal(result.response.code, 0, result.response.log);
    if (result.response.value) return false;
  }
  return true;
}

// The wallet sets the pace, and waits for conditions alone. It goes on sending until the packets that matter have
// settled, since Hermes looks for what it has missed only on a channel that is in use (journal/bug-K13-hermes-alone.md).
for (const [sdk, daemon] of Object.entries(daemons)) {
  test(`CosmJS and Hermes cross a handoff on stock nodes of SDK ${sdk}`, async (t) => {
    const out = join(root, "out", "interop", `stock-${sdk}`);
    await rm(out, { recursive: true, force: true });
    const rehearsal = await start(t, join(import.meta.dirname, "scenarios", "stock.toml"), out, ["--daemon", join(root, daemon)]);
    const { link, until, switched } = rehearsal;
    // A stock node may be stale, so a wallet that never retries must keep to one.
    const chain = { ...rehearsal.chain, rpc: rehearsal.chain.nodes.find(({ name }) => name === "full").rpc };
    const [here, there, payee, farPayee] = await Promise.all([guest(chain), guest(link), stranger(chain.prefix), stranger(link.prefix)]);

    let sent = 0;
    async function round() {
      const inbound = there.client.signAndBroadcast(there.address, [transfer(link, chain, there.address, payee.address)], gasMargin);
      const payment = { typeUrl: "/cosmos.bank.v1beta1.MsgSend", value: { fromAddress: here.address, toAddress: payee.address, amount: [coin(1, chain.denom)] } };
      const outbound = here.client.signAndBroadcast(here.address, [payment, transfer(chain, link, here.address, farPayee.address)], gasMargin);
      const results = await Promise.all([inbound, outbound]);
      results.forEach(assertIsDeliverTxSuccess);
      sent++;
      return results.map(sequenceOf);
    }
    const arrived = () => Promise.all([vouchers(here.client, payee.address), vouchers(there.client, farPayee.address)]);

    await round();
    await until("the handoff", async () => (await round(), switched()));
    const before = sent;
    await round();
    const [lastIn, lastOut] = await round();
    const crossing = sent;
    const settled = async () => (await acknowledged(link, chain, lastIn)) && acknowledged(chain, link, lastOut);
    await until("every packet from around the handoff was acknowledged", async () => (await round(), settled()));

    for (const count of await arrived()) assert.ok(crossing <= count && count <= sent, `${count} arrived, of ${crossing} settled and ${sent} sent`);
    assert.equal((await here.client.getBalance(payee.address, chain.denom)).amount, String(sent));
    assert.equal((await readFile(join(out, "logs", "relayer0.log"), "utf8")).split("Hermes has started").length - 1, 1);
    t.diagnostic(`a payment and a transfer each way: ${before} times up to the handoff, ${sent - before} after`);
  });
}
