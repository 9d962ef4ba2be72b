# B15. A stranger can stake under an old seat's key

**Found by** an internal review. It is open.

**How it shows.** While staking is in power with an overlap, and has a free place, anyone can bond one coin under an old validator's public key. The key is then in the set in power, so it leaves the overlap, and its owner's pay ends. It still signs, so light clients lose nothing. By reading, a double-sign by it then costs the stranger, and not its old source.

**Cause.** x/staking asks for no proof that a key's holder agrees, so the module cannot tell this from an old validator that has begun to stake.

**Weighed.** To refuse such a key in `MsgCreateValidator` would shut its true holder out for up to 30 days, and the stranger could register it before the swap. To pay every old key that signs, in either set, would also pay all who stay through a handoff, out of the others' share. Neither was built.

**Test.** `TestAStrangersStakeUnderAnOldSeatsKeyLeavesItsPayAlone` is marked as expected to fail.
