// Transfers over IBC, as a wallet makes them.
import { coin } from "@cosmjs/stargate";

export const gasMargin = 1.6;

export const channelTo = (from, to) => from.channels.find((c) => c.counterparty_chain === to.id && c.port === "transfer");

export function transfer(from, to, sender, receiver) {
  const { port, channel } = channelTo(from, to);
  const inAnHour = BigInt(Date.now() + 3_600_000) * 1_000_000n;
  return {
    typeUrl: "/ibc.applications.transfer.v1.MsgTransfer",
    value: { sourcePort: port, sourceChannel: channel, token: coin(1, from.denom), sender, receiver, timeoutTimestamp: inAnHour },
  };
}

export async function vouchers(client, address) {
  const held = (await client.getAllBalances(address)).filter(({ denom }) => denom.startsWith("ibc/"));
  return held.reduce((sum, { amount }) => sum + Number(amount), 0);
}
