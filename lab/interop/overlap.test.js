import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";

import { ask, rehearse, run, verify } from "./rehearsal.js";

test("with an overlap and no courier, those that only skip cross a handoff", async (t) => {
  const { out, chain, exited, log, until } = await rehearse(t, "overlap");
  const newest = async () => (await ask(chain, "commit")).result?.signed_header;
  const trusted = (await newest()).commit;

  await t.test("both verifiers in Rust go from below L to the tip in one step", async () => {
    const handoff = await until("the handoff", async () => /the new set committed block (\d+)/.exec(await log())).then(([, first]) => Number(first) - 1);
    assert.ok(trusted.height < handoff);
    await until("the old validators had seats", async () => (await newest())?.header.height > handoff + 2);
    const exported = await run("bin/changeover", "export", "--node", chain.rpc, "--trusted-height", trusted.height);
    // No block waits for an old validator, so a commit may lack one. A relayer then offers the next.
    const { tip, light, ibc } = await until("a tip was accepted", async () => {
      const verdicts = await verify(chain, trusted, out, exported);
      return verdicts.light.skip.accepted && verdicts;
    });
    assert.ok(tip > handoff + 1);
    assert.deepEqual([light.skip, ibc.skip], [{ accepted: [tip] }, { accepted: [tip] }]);
  });

  await t.test("Hermes with trusted_node does", async () => {
    assert.equal(await exited, 0, await log());
    const config = await readFile(join(out, "homes", "relayer0", "config.toml"), "utf8");
    assert.match(config, /^trusted_node = true$/m);
    const { outcome, links, packets } = JSON.parse(await readFile(join(out, "report.json"), "utf8"));
    assert.equal(outcome, "switched");
    assert.deepEqual([links.following, links.total], [1, 1]);
    assert.equal(packets.pending, 0);
    assert.ok(packets.received > 0);
  });
});
