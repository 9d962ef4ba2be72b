import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";

import { IbcClient, Link } from "@confio/relayer";
import { assertIsDeliverTxSuccess, coin } from "@cosmjs/stargate";

import { changeover, gasPrice, guest, rehearse, stranger } from "./rehearsal.js";

async function connect(chain) {
  const { wallet, address } = await guest(chain);
  // As a string, since the relayer has a CosmJS of its own, with another GasPrice class.
  const options = { gasPrice: gasPrice(chain), estimatedBlockTime: 1000, estimatedIndexerTime: 500, broadcastPollIntervalMs: 250 };
  // @ts-expect-error That CosmJS is older, and its type for a wallet knows fewer kinds of key.
  return IbcClient.connectWithSigner(chain.rpc, wallet, address, options);
}

/** Starts a courier for one link, and has it keep the relayer's clients. */
async function startCourier(t, out, chain, link, { endA, endB }) {
  const [funder, courier] = await Promise.all([guest(link), stranger()]);
  assertIsDeliverTxSuccess(await funder.client.sendTokens(funder.address, courier.address, [coin(10_000_000, link.denom)], 1.6));
  const section = (c) => `id = "${c.id}"\nrpc = ["${c.rpc}"]\ngas_price = "${gasPrice(c)}"\n`;
  const config = join(out, "courier.toml");
  await writeFile(join(out, "courier.key"), courier.wallet.mnemonic, { mode: 0o600 });
  await writeFile(config, `key_file = "courier.key"\n[chain]\n${section(chain)}[[link]]\n${section(link)}`);
  const keep = `${link.id}=${endB.clientID},${endA.clientID}`;
  assert.equal(await changeover(t, join(out, "name-clients.log"), "courier", "name-clients", "--config", config, "--keep", keep), 0);
  changeover(t, join(out, "courier.log"), "courier", "--config", config);
}

test("@confio/relayer's client is stuck without L, and works once the courier has been", async (t) => {
  const { out, chain, link, until, switched } = await rehearse(t, "confio");
  const [here, there] = await Promise.all([connect(chain), connect(link)]);
  const relayer = await Link.createWithNewConnections(here, there);
  const update = () => relayer.updateClient("A");
  const height = async () => (await there.query.ibc.client.stateTm(relayer.endB.clientID)).latestHeight.revisionHeight;

  await until("the handoff", switched);
  const stuckAt = await height();
  await assert.rejects(update, /cant trust new val set/);
  assert.equal(await height(), stuckAt);

  await startCourier(t, out, chain, link, relayer);
  await until("the courier had been", async () => (await height()) > stuckAt);
  const freedAt = await height();
  await here.waitOneBlock();
  const { revisionHeight } = await update();
  assert.ok(revisionHeight > freedAt);
  assert.equal(await height(), revisionHeight);
  t.diagnostic(`stuck at ${stuckAt}, freed at ${freedAt}, and then updated itself to ${revisionHeight}`);
});
