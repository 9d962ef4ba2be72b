# V70. By REST, a refusal with raw bytes came as "failed to marshal error message"

Found by the internal test of adopters, January 2027 (adopters/8).

**How it showed.** A payment whose fee granter had granted nothing got status 13, with no reason.

**Cause.** SDK 0.54's text has raw addresses, and a gRPC status must be UTF-8.

**Fix.** A quoted refusal has such bytes replaced. It costs nothing.

**Test.** `TestARefusalIsAlwaysText` failed before.
