# A18. `start --check` passed ten settings that a start refuses

Found by an internal tester. It broke D54.

**How it showed.** The check passed, and the node then exited, with a bad address for the API, metrics, the signer or `external_address`; an RPC address with `http://`; a moniker that is not ASCII; an old version of block sync;
a database that the binary lacks; state sync with no servers in an empty home; or a `swarm-port` that is also the p2p port. The last is the one that is new at an adoption.

**Cause.** CometBFT and the SDK read these only as they start, and the check, which must open neither ports nor data, repeated only some of that.

**Fix.** It now repeats these too, and refuses any two listeners on one port. Another tester found two more, which it refuses as well: a p2p address with no host, and an address that the machine lacks. It is still a list, so a later version of CometBFT may refuse something that is not on it.

**Tests.** `TestSettingsCanBeCheckedBesideARunningNode` has more cases, and failed before. `TestACheckRefusesSettingsThatNoFlagReaches` has the rest. In the tester's script, the check and a start now agree on all 25 cases.

**Cost.** None.
