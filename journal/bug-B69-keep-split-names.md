# B69. `--keep` could not name a validator whose name has a space

**How it showed.** An internal review compared how the commands name validators. `--drop` takes real names and hex addresses, and `--keep` took neither.

**Cause.** The flag split its text at white space, and matched names byte for byte.

**Fix.** It splits at white space only outside a name, compares names as a roster does, and takes hex. A name with a comma still needs the address.

**Cost.** Two names that differ only in case now need addresses.

**Test.** `TestSurvivorsAreNamedAsTheyNameThemselvesOrByEitherAddress`.
