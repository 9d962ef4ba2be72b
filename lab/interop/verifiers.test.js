import assert from "node:assert/strict";
import { test } from "node:test";

import { ask, rehearse, run, verify } from "./rehearsal.js";

/** A route's result, or nothing if the node is down. */
const probe = (node, route) => ask(node, route).then(({ result }) => result, () => undefined);

/** Waits for a wiped node to join again, above the handoff, and then to prune. */
async function awaitRejoining(node, handoff, until) {
  const lowest = async () => Number((await probe(node, "status"))?.sync_info.earliest_block_height ?? 0);
  const joinedAt = await until("the node had joined again", lowest);
  assert.ok(joinedAt > handoff + 1, `it joined at ${joinedAt}`);
  await until("the node was ready", async () => (await probe(node, "changeover_node"))?.stage === "ready");
  await until("the node had pruned", async () => (await lowest()) > joinedAt);
  assert.ok((await ask(node, `block?height=${handoff}`)).error, "the node has the handoff's block");
  return joinedAt;
}

test("verifiers in Rust cross a handoff, from a node that joined after it and has pruned", async (t) => {
  const { out, chain, log, until } = await rehearse(t, "verifiers");
  const { commit } = (await ask(chain, "commit")).result.signed_header;
  const trusted = commit.height;
  const [, wiped] = await until("a node was wiped", async () => /fault ends: wipe .*\[(\w+)\]/.exec(await log()));
  const [handoff] = (await run("bin/changeover", "status", "--json", "--node", chain.rpc)).handoffs;
  const node = chain.nodes.find(({ name }) => name === wiped);
  const joinedAt = await awaitRejoining(node, handoff, until);

  const exported = await run("bin/changeover", "export", "--node", node.rpc, "--trusted-height", trusted);
  const offer = (contents) => verify(node, commit, out, contents);
  const { tip, light, ibc } = await offer(exported);

  for (const [name, verdicts] of Object.entries({ "tendermint-light-client": light, "ibc-client-tendermint": ibc })) {
    await t.test(`${name} refuses a skip over L, and crosses by the export`, () => {
      assert.match(verdicts.skip.refused, /(not enough trust|insufficient validator overlap).* tallied=0 /);
      assert.deepEqual(verdicts.export, { accepted: [handoff, handoff + 1, tip] });
    });
  }
  await t.test("tendermint-light-client finds L by itself", () => {
    assert.ok(light.bisect.accepted?.includes(handoff) && light.bisect.accepted.includes(tip), JSON.stringify(light.bisect));
  });
  await t.test("both refuse an export whose new set is not the one that L names", async () => {
    const next_validator_set = exported.validator_set;
    const { light, ibc } = await offer({ ...exported, next_validator_set, next_block: { ...exported.next_block, next_validator_set } });
    assert.match(light.export.refused, /next validator/i);
    assert.match(ibc.export.refused, /validator.*hash/i);
  });
  t.diagnostic(`trusted ${trusted}, L ${handoff}, joined at ${joinedAt}, tip ${tip}; bisection accepted ${light.bisect.accepted}`);
});
