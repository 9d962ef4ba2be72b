import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";

import { rehearse } from "./rehearsal.js";

// Hermes is the only relayer and no courier serves the links, so the audit's verdict is about Hermes.
test("Hermes relays across a handoff with no restart and no change of configuration", async (t) => {
  const { out, exited, log, until, switched } = await rehearse(t, "hermes");
  const read = (...path) => readFile(join(out, ...path), "utf8");
  const starts = async () => (await read("logs", "relayer0.log").catch(() => "")).split("Hermes has started").length - 1;

  await until("Hermes had started", starts);
  assert.equal(await switched(), false, "Hermes started too late to see the handoff");
  const config = await read("homes", "relayer0", "config.toml");

  assert.equal(await exited, 0, await log());
  assert.equal(await starts(), 1);
  assert.equal(await read("homes", "relayer0", "config.toml"), config);

  const { outcome, links, packets } = JSON.parse(await read("report.json"));
  assert.equal(outcome, "switched");
  assert.equal(links.following, links.total);
  assert.equal(packets.pending, 0);
  assert.ok(packets.received > 0);
  t.diagnostic(`${packets.received} packets; the last link recovered in ${links.last_recovered_s} s`);
});
