# M33. With `--trace`, a joiner of a chain without IBC never became ready

**Found by** the internal test of adopters, January 2027 (adopters/6).

**How it showed.** It stayed in `filling_archive`.

**Cause.** A missing module was known by how an error's text began, and a trace comes first.

**Fix.** The words may be anywhere in the text. They are still needed, since the SDK gives the same code to a query that has failed.

**Test.** `TestAMissingModuleIsKnownThoughErrorsHaveTraces`.
