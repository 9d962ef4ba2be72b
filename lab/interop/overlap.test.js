import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";

import { ask, rehearse, run, verify } from "./rehearsal.js";

test("with an overlap, both verifiers in Rust go from below L to the tip in one step", async (t) => {
  const set = ["links.chains=0", "links.ordered=0", "relayers=[]", "load.cross_chain=0", "load.after=10m"]; // the test ends the run
  const { out, chain, log, until } = await rehearse(t, "overlap", { folder: "overlap-verifiers", set });
  const [, first] = await until("the handoff", async () => /the new set committed block (\d+)/.exec(await log()));
  await until("the old validators had seats", async () => (await ask(chain, "commit")).result?.signed_header.header.height > Number(first) + 1);

  const trusted = (await ask(chain, "commit?height=2")).result.signed_header.commit;
  const exported = await run("bin/changeover", "export", "--node", chain.rpc, "--trusted-height", trusted.height);
  // No block waits for an old validator, so a commit may lack one. A relayer then offers the next.
  const { tip, light, ibc } = await until("a tip was accepted", async () => {
    const verdicts = await verify(chain, trusted, out, exported);
    return verdicts.light.skip.accepted && verdicts;
  });
  assert.ok(tip > Number(first));
  assert.deepEqual([light.skip, ibc.skip], [{ accepted: [tip] }, { accepted: [tip] }]);
});

test("with an overlap and no courier, Hermes crosses a handoff though it offers only the newest header", async (t) => {
  const { out, exited, log } = await rehearse(t, "overlap");
  const read = (...path) => readFile(join(out, ...path), "utf8");
  assert.equal(await exited, 0, await log());
  assert.match(await read("homes", "relayer0", "config.toml"), /^trusted_node = true$/m);
  const { outcome, links, packets } = JSON.parse(await read("report.json"));
  assert.equal(outcome, "switched");
  assert.deepEqual([links.following, links.total], [1, 1]);
  assert.equal(packets.pending, 0);
  assert.ok(packets.received > 0);
});
