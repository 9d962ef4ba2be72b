import assert from "node:assert/strict";
import { test } from "node:test";

import { assertIsDeliverTxSuccess, coin } from "@cosmjs/stargate";

import { guest, rehearse, stranger } from "./rehearsal.js";
import { gasMargin, transfer, vouchers } from "./transfers.js";

// One connection, one wallet and no retries: whatever CosmJS throws fails the test.
test("CosmJS pays and transfers across a handoff", async (t) => {
  const { chain, link, until, switched } = await rehearse(t, "cosmjs");
  const [here, there, payee, farPayee] = await Promise.all([guest(chain), guest(link), stranger(chain.prefix), stranger(link.prefix)]);

  const rounds = { before: 0, after: 0 };
  await until("the handoff", async () => {
    rounds[(await switched()) ? "after" : "before"]++;
    const inbound = there.client.signAndBroadcast(there.address, [transfer(link, chain, there.address, payee.address)], gasMargin);
    assertIsDeliverTxSuccess(await here.client.sendTokens(here.address, payee.address, [coin(1, chain.denom)], gasMargin));
    assertIsDeliverTxSuccess(await here.client.signAndBroadcast(here.address, [transfer(chain, link, here.address, farPayee.address)], gasMargin));
    assertIsDeliverTxSuccess(await inbound);
    return rounds.after === 5;
  });
  assert.ok(rounds.before > 0, "nothing was sent before the handoff");

  const sent = rounds.before + rounds.after;
  const arrived = () => Promise.all([vouchers(here.client, payee.address), vouchers(there.client, farPayee.address)]);
  await until("every transfer had arrived", async () => (await arrived()).every((count) => count >= sent));
  assert.deepEqual(await arrived(), [sent, sent]);
  assert.equal((await here.client.getBalance(payee.address, chain.denom)).amount, String(sent));
  t.diagnostic(`a payment and a transfer each way: ${rounds.before} times up to the handoff, ${rounds.after} after`);
});
