# B166. A multisig's payment got a code although another assembly of it had run

**Found by** an internal review of 0.4.0, once, on a real node.

**How it showed.** Members A and B signed a payment, and that ran. The same payment, assembled from B and C, got code 32, on which a wallet signs again and pays twice.

**Cause.** A copy was known by its first signature, which covers all that a stranger can make. Members can make assemblies that share none.

**Fix.** Where another transaction has used a multisig's sequence with the same body, the node says that a copy has taken its place, and gives no code.

**Test.** `TestAnotherAssemblyOfAMultisigsPaymentGetsNoCode` failed before. It was not run again on a real node.

**Cost.** A multisig that only raises its fee gets that error too, once the first has run.
