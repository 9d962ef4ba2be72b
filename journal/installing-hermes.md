# Installing Hermes

We wanted Hermes 1.13.2, the release that declares support for SDK 0.53 and ibc-go v10, built from its crate by a make
target, without root. The build machine reaches package registries and nothing else.

| Attempt | Result |
|---|---|
| `cargo install ibc-relayer-cli --version 1.13.2` | Failed: bindgen found no libclang. |
| With the `libclang` wheel, and the C compiler's builtin headers | Failed: `namada_tx` needs `protoc`. |
| With `protoc` from the `grpcio-tools` wheel | Failed: `penumbra-sdk-proof-params` downloads proving keys from a Git server as it builds. |
| The same set-up, version 1.11.0 | Built in 2 min 44 s (14 jobs, busy machine, some dependencies already compiled). |

The download is a feature that `ibc-relayer` turns on unconditionally, from 0.31 (Hermes 1.12). Getting past it would
have meant editing a crate, and then it is not unmodified Hermes. So **1.13.2 has never been run against this project**,
and what our research says of it comes from reading its source. `HERMES_VERSION=1.13.2 make hermes` is there for a
machine with an open network.

We feared that 1.11.0 would not work at all: it declares SDK below 0.51 and ibc-go below 9. It warns, and relays. Across
a total swap it bisected by itself and sent 13 messages for 10 packets, so three headers. Two things differ from a
supported pairing:

- Its health check fails on the SDK's version.
- Its misbehaviour detection cannot run, since ibc-go v10's update event carries no header. So the error that our research
  expects of that check on the handoff header could not be seen.

## A slow start that was our configuration

In its first two rehearsals one Hermes served two links and settled every packet, but carried one on the last link only
14.86 s and 23.92 s after L+1. The load average was near 150 on 32 cores, and we blamed that. Its log said more: it was some
15 blocks behind before the handoff, and moved in bursts 5 s apart, each with a new thread reporting that misbehaviour checking
"is being disabled". It starts the failed worker again and again. With `misbehaviour = false` the figure was 0.88 s. That is one
run, at a load average of 46 to 95, so how much of the gain is the setting's was not isolated.

Hermes takes keys only as mnemonics, and a rehearsal derives raw keys from its seed. The relayer therefore writes Hermes's
key file itself. That format is not a promised interface, and a later Hermes may change it.

## Hermes under faults

One scenario gave Hermes, a `skip` and a `bisect` relayer a link each, with timeouts of 15 to 90 s, and had them all lie, reorder,
duplicate, drop for 20 s, pause and be killed. It failed both times that it ran, each time on Hermes's link alone.

1. Three packets with over 60 s to spare were refunded. Its log shows batches dropped whole because one packet had expired. It was
   looking for missed packets every 20 blocks; it now does every 4 s.
2. With that, check 3.8 passed, but 14 packets on an ordered channel were never settled. A timeout had closed the channel just before
   the kill, and on starting Hermes gives no worker to a channel that is closed at its source (`supervisor/spawn.rs`).

The second is not mended. Our own relayer could sweep up behind Hermes, but then `style = "hermes"` would no longer show what Hermes does.
(Later, [Hermes's own command](hermes-overlooks-a-channel.md) was given that job.)
