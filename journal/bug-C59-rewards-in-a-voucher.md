# C59. Rewards in a voucher never reached the provider's validators

Found by the internal test of hubs, January 2027 (hubs/3).

They lay in the provider's pool, while the doctor said that they were accepted.

**Cause.** `propose consumer` and the doctor both hashed the voucher's local name. IBC sends its whole path.

**Fix.** The path is looked up on the chain. The provider's hop is added, or the chain's is taken off a coin that goes home. An unknown voucher is refused. For a consumer that is already registered, the doctor now gives the name to add.

**Test.** `TestAVoucherIsNamedOnTheProviderByItsWholePath`.
