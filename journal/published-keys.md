# A list from keys that their holders publish

With the Cosmos Hub gone as a provider, a list and staking are what most chains can use, and they had three lines of a guide between them. `propose plan` took a file of bare keys that the team had typed.
Nothing showed that a key was its validator's, or that a payee was. A voter saw base64, and `status` saw no names. The doctor had nine rules for a provider and none for these.

## Where the proof goes

| Option | |
|---|---|
| On the chain: each validator registers by a transaction | It needs a funded account, a new message that any stranger can send, and state to clean up. It still would not say who the sender is. Not built. |
| In the plan: the module checks a signature for each key | A key that nobody holds never sends a heartbeat, so the gate already refuses to depend on it. The check would add nothing that matters in consensus. Not built. |
| **In a file that the validator publishes** | Chosen. The address of the file says whose it is, which no signature can, and the signature keeps anyone from attaching a payee to another's key. The chain gained one field, a name. |

## Signing with a remote signer

A remote signer signs votes and proposals only, so a listing is signed as a proposal, as [a heartbeat key grant](remote-signers.md) is. The signer never goes back, which makes the height the delicate part.

- **The chain's latest height, from an RPC server,** always works. But a server that lies with a far height silences the signer until then, and `join` promises that servers need not be honest.
- **Height 1** needs no network and can harm nothing, but a signer refuses a second proposal in the same round, so a typing mistake could never be mended.
- **Height 1, in a round that counts the seconds,** mends that, and is the default. A signer that has voted on the chain refuses it, and only then does the operator name a node to trust.

## What the work found

- `propose check` stopped at a proposal's first plan. An honest plan, a cancellation and a second plan would have passed as the first. It now reads every message, and names those that it cannot judge.
- On a chain with no IBC, `status` and `doctor` reported for ever that the links could not be read.
- `propose plan` with no flags assumed a provider.
- The old validators' guide says to destroy the consensus key. Staking cannot change a key, and never jails a validator while another source signs. So after a time on a list, most of the bonded stake may be behind keys
  that no longer exist. The doctor warns of it, and the staking guide has a way to step down.

## The guides' test

`make guides` runs three networks side by side. On a busy 32-core machine the provider's took 103 s. One with a counterparty went to a list, amended it and returned to staking in 102 s. One with no IBC, another address prefix,
vote extensions and a remote signer went to a list and back in 205 s with 5 s blocks. That added over 100 s to every run, so it now has 4 s blocks, and takes 175 s against the provider's 89 s.
One run failed in the test's own remote signer: CometBFT's goes on dialling after it has been stopped, and took the connection from its successor. The test now has one signer, which dials again.

## What is left

- Anyone can publish a listing under any name. A person must look at the addresses, which the tools print. Names that merely look alike are not caught.
- A listing cannot be revoked, except by replacing it at its address.
- Staking takes a consensus key with no proof, so a stranger can register a listed validator's key first, and earn from its signatures after a return to staking. The doctor can only warn that the key's operator is not its payee.
- Listings have been signed by CometBFT's own remote signer, and not by tmkms, Horcrux or a hardware key.
- Nothing in an RPC server's answers says whether any node serves the state, so the doctor cannot warn that none does.
