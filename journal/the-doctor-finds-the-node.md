# How the doctor finds a node, and its time on a long list

## Finding the node

**The problem.** `doctor --home` spoke plain HTTP to `rpc.laddr` from `config.toml`. It called a healthy node dead if that used TLS, or if a flag or a variable gave the address.

**Options.**

- *Read the same variables.* Their prefix is the daemon's name, which the doctor does not know, and a service's variables are not in the operator's shell. Flags would still be missed.
- *Try addresses until one answers.* On a machine with two nodes, a dead one would be called healthy.
- *Have the node say where it listens.* Chosen. It holds a lock on `listening.json` in its home, and the doctor believes the file only while that is held. So one that a crash or a copy has left misleads nobody.

A node's certificate is for its public name, or is self-signed, so the usual check fails at 127.0.0.1. The doctor accepts exactly the certificate that the node loaded. That is in the same file, because the one on the disk may have been renewed since.

**What it costs.** One small file in the home. If the node cannot write it, or is of an earlier release, the doctor goes by `config.toml`, with TLS.

## A long list

With 2,000 validators that each had a payee, `propose plan` took 16 to 22 s of CPU in an internal review of 0.3.0. One check derived every validator's address once for each payee. It now groups them in one pass, and takes 0.97 s, against 0.33 s for 500 and 0.12 s for 20 (one run each, on a crowded host).

Three more searches were quadratic, but only for an amendment, which that review had not timed: matching the new list to the old, following rotations, and finding each key among the signers. They now use maps. Drafting an amendment of a list in power, against one node and in one run each, took:

| Listed validators | CPU of 7b375c02 | Now |
|---|---|---|
| 500 | 2.11 s | 0.58 s |
| 2,000 | 20.2 s | 1.50 s |
