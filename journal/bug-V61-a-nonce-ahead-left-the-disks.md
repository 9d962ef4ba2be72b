# V61. An Ethereum transaction whose nonce was ahead left the disks after 8 s

Found by the list of known bugs, as K4-5, among the limits in the manual.

**How it showed.** It was not run. A restart after those 8 s would have lost it.

**Cause.** That of [V60](bug-V60-an-ethereum-payment-dropped-after-8-s.md): `CheckTx` refuses such a transaction while it queues it.

**Fix.** V60's. It stays for an hour, as an account's later payments do when they wait for a replacement.

**Test.** V60's.

**Cost.** Each is offered every 8 s meanwhile.
