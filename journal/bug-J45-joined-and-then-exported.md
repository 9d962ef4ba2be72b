# J45. Validators that had joined do not begin a chain from an export by themselves

Found by an internal tester, by reading.

**How it showed.** After an export, a new id and a reset, such validators waited for ever for a state that nobody had. After a changeover that may be all of them.

**Cause.** `join` leaves `statesync.enable` on, and with it a node never starts from genesis. The operator must turn it off.

**What failed on the way.** A fix let the setting count only if the trusted block was not below the genesis file's first height. An internal tester then gave a joiner a liar's file, with the right id and a first height of 1,000,000.
The node ignored its trusted block, started from that file after 8 s, and answered from the false chain. That is far worse than a wait, so the fix was undone.

**What was weighed.** To ask also that the home's anchor be of another id. But the id is the file's word too, and a home that followed the former chain and then joins the new one has just such an anchor.
To turn `enable` off after a join: a node that is wiped would then replay where it now waits for a state.

**Tests.** `TestAGenesisFileCannotSwitchOffTheTrustedBlock` failed with that fix. `TestValidatorsThatOnceJoinedBeginAChainFromAnExport` was expected to fail.

**Fixed.** The anchor now notes which `trust_hash` the node had while it followed its chain. A start with no data, whose genesis file has another id while `config.toml` still has that very hash, clears what `join` set.
A block of the former chain can verify nothing on the new one, so no trusted block is being ignored. An operator who joins the new chain gives a new hash, and that outweighs any genesis file, as before.

The plan was to clear it in the reset command. But that cannot know a restart from an export from a node that is only being wiped, unless the genesis file was replaced first, and operators do the two in either order.
A home must have run once on this version for its anchor to have the note. The test now restarts its nodes after setting the trusted block, which it had set only in memory, and in that form too it fails at f060093.
`TestABlockThatIsNewlyTrustedOutweighsTheGenesisFileOfANewChain` holds the other side.
