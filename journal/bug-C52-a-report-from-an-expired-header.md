# C52. After a recovery, a courier reported a fork from an expired header

Found by the internal test of IBC, 9 January (ibc/7).

For the whole delay the report was refused with `old header has expired`, and the forged set came to count.

**Cause.** `Refute` began at the header of the set that counts, if the client held it. ibc-go prunes only one expired header at each update, so a recovered client still does.

**Fix.** A report starts only from a header that is still trusted. The search below a forgery, whose strides double, also turns back at an expired one, and passes over an upgrade that it cannot judge.

**Test.** `TestAForkIsReportedFromAHeaderThatHasNotExpired`. Its first version backdated the stored header and passed without the fix, because such a header is no longer the chain's. It now shortens the trusting period.
