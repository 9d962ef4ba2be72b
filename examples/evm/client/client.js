// Sends transfers and contract calls with ethers, and holds filters and subscriptions, until its input ends.
// It sends nothing twice, so any error is a failure. Then it checks all that it heard, and prints what it saw as JSON.
//
//   node client.js HTTP_URL WS_URL [OTHER_NODE_URL...]
import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { Contract, JsonRpcProvider, Wallet, WebSocketProvider, id } from "ethers";

const [httpURL, wsURL, ...otherURLs] = process.argv.slice(2);
const poll = 100;
const patience = 60_000;
// Blocks are quicker than ethers' cache, which would give it a used nonce.
const options = { cacheTimeout: -1, pollingInterval: poll, batchMaxCount: 1 };
const http = new JsonRpcProvider(httpURL, undefined, options);
const ws = new WebSocketProvider(wsURL, undefined, options);
const [hasty, ...wallets] = Array.from({ length: 9 }, (_, i) => new Wallet(id(`sender ${i}`), http));
const recipient = Wallet.createRandom().address;

/** Every call adds one to a count, and both logs and returns COINBASE and that count. */
async function deployCounter() {
  const code = [
    "600054 600101 80 600055", // count = ++storage[0]
    "602052 41 600052", // memory = COINBASE, count
    `7f${id("Counted(address,uint256)").slice(2)} 6040 6000 a1`, // LOG1
    "6040 6000 f3", // RETURN
  ].join("").replaceAll(" ", "");
  const returnCode = `60${(code.length / 2).toString(16)}80600b6000396000f3`;
  const receipt = await mined(() => hasty.sendTransaction({ data: `0x${returnCode}${code}` }));
  const abi = ["function count() returns (address coinbase, uint256 count)", "event Counted(address coinbase, uint256 count)"];
  return new Contract(receipt.contractAddress, abi, http);
}

const seen = { transfers: 0, calls: 0, slowestMs: 0, coinbases: {}, firstBlock: 0, lastBlock: 0 };

/** @param {() => Promise<import("ethers").TransactionResponse>} send */
async function mined(send) {
  const began = Date.now();
  const receipt = await (await send()).wait(1, patience); // which throws if it failed
  seen.slowestMs = Math.max(seen.slowestMs, Date.now() - began);
  seen.lastBlock = Math.max(seen.lastBlock, receipt.blockNumber);
  return receipt;
}

/** @param {Wallet} wallet @param {import("ethers").TransactionRequest} [fields] */
async function transfer(wallet, fields) {
  await mined(() => wallet.sendTransaction({ to: recipient, value: 1, ...fields }));
  seen.transfers++;
}

/** Sends three transfers, the last nonce first. @param {Wallet} wallet */
async function transferOutOfOrder(wallet) {
  const nonce = await wallet.getNonce();
  await Promise.all([2, 1, 0].map((ahead, i) => sleep(i * poll).then(() => transfer(wallet, { nonce: nonce + ahead, gasLimit: 21_000 }))));
}

/** @param {Wallet} wallet */
async function call(wallet) {
  await counter.count.staticCall();
  const receipt = await mined(async () => wallet.sendTransaction(await counter.count.populateTransaction()));
  const { coinbase } = counter.interface.parseLog(receipt.logs[0]).args;
  assert.equal((await receipt.getBlock()).miner, coinbase);
  seen.calls++;
  if (!seen.coinbases[receipt.blockNumber]) console.log(`block ${receipt.blockNumber} ${coinbase}`);
  seen.coinbases[receipt.blockNumber] = coinbase;
}

/** @type {Record<string, number[]>} */
const heard = { logFilter: [], logSubscription: [], blockFilter: [], newHeads: [] };

/** Returns a function that reads the filters. */
async function listen() {
  const wanted = { address: await counter.getAddress() };
  /** @param {import("ethers").Log} log */
  const countIn = (log) => Number(counter.interface.parseLog(log).args.count);
  // By the methods themselves, since ethers would replace a filter that failed.
  const [logs, blocks] = [await http.send("eth_newFilter", [wanted]), await http.send("eth_newBlockFilter", [])];
  await ws.on(wanted, (log) => heard.logSubscription.push(countIn(log)));
  await ws.on("block", (number) => heard.newHeads.push(number));
  await until("a new head", () => heard.newHeads.length > 0);
  return async () => {
    heard.logFilter.push(...(await http.send("eth_getFilterChanges", [logs])).map(countIn));
    for (const hash of await http.send("eth_getFilterChanges", [blocks])) heard.blockFilter.push((await http.getBlock(hash)).number);
  };
}

/** @param {string} what @param {() => boolean | Promise<boolean>} done */
async function until(what, done) {
  for (const deadline = Date.now() + patience; !(await done()); await sleep(poll)) assert(Date.now() < deadline, `gave up waiting for ${what}`);
}

/** @param {number} first @param {number} length */
const run = (first, length) => Array.from({ length }, (_, i) => first + i);

let ended = false;
process.stdin.on("end", () => (ended = true)).resume();
/** @param {() => Promise<unknown>} step */
async function repeat(step) {
  while (!ended) await step();
}

const counter = await deployCounter();
const readFilters = await listen();
seen.firstBlock = heard.newHeads[0];
await Promise.all([
  repeat(() => readFilters().then(() => sleep(poll))),
  repeat(() => transferOutOfOrder(hasty)),
  ...wallets.map((wallet, i) => repeat(() => (i % 2 ? transfer(wallet) : call(wallet)))),
]);

await until("the last events", async () => {
  await readFilters();
  return Math.min(heard.blockFilter.at(-1), heard.newHeads.at(-1)) > seen.lastBlock && Math.min(heard.logFilter.length, heard.logSubscription.length) >= seen.calls;
});
for (const name of ["logFilter", "logSubscription"]) assert.deepEqual(heard[name], run(1, seen.calls), `${name} heard ${heard[name]}`);
for (const name of ["blockFilter", "newHeads"]) {
  assert.deepEqual(heard[name], run(Math.min(heard[name][0], seen.firstBlock), heard[name].length), `${name} heard ${heard[name]}`);
}
assert.equal((await counter.queryFilter("Counted", seen.firstBlock)).length, seen.calls);
for (const node of [http, ...otherURLs.map((url) => new JsonRpcProvider(url, undefined, options))]) {
  await until("another node", async () => (await node.getBlockNumber()) >= seen.lastBlock);
  assert.equal(Number(await node.getBalance(recipient)), seen.transfers);
  assert.equal(Number(await node.getStorage(counter, 0)), seen.calls);
}
console.log(JSON.stringify(seen));
process.stdout.write("", () => process.exit());
