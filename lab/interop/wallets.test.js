import assert from "node:assert/strict";
import { test } from "node:test";

import { rehearse } from "./rehearsal.js";
import { measure } from "./wallets.js";

test("with no faults, CosmJS on a single node never throws on a payment that is saved", async (t) => {
  const rehearsal = await rehearse(t, "wallets");
  const { saved, reasons } = await measure(rehearsal);
  assert.deepEqual(reasons, {});
  assert.ok(saved > 100, `only ${saved} payments were saved`);
  assert.equal(await rehearsal.exited, 0);
  t.diagnostic(`${saved} payments`);
});
