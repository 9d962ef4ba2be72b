# A7. The route `consumer` took over other ports

**How it showed.** A timeout on the port `icacontroller-consumer-1.DELEGATION` was swallowed, and never refunded.

**Cause.** ibc-go gives a port without a route to the first route whose name it contains.

**Fix.** The consumer's route passes every other port to whatever the application's own router would have chosen.

**Tests.** `TestAProviderTakesNoPortFromTheApplication`.

**Cost.** None.
