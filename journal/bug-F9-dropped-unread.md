# F9. A receipt covered offers that had been dropped unread

**How it showed.** A node listed a validator that did not list it in turn. Beyond a stranger's allowance its offers were dropped, and the receipt for a later mark gave its client a yes.

**Cause.** Nothing remembered a dropped message.

**Fix.** What a dropped message offered is doubted, before any later mark is settled. If there is ever no room for a doubt, that connection gets no more receipts.

**Test.** `TestAnOfferThatWasDroppedUnreadIsCoveredByNoReceipt`.

**Cost.** Those transactions get their yes with the block. A stranger's excess offers are sent back to it as doubts, and are kept until then, up to 32,768.

**Since then** [receipts have been removed](bug-F13-lying-peer.md), and doubts with them. The test is now `TestAnOfferThatWasDroppedUnreadGetsNoYesAndIsMadeAgain`, which an internal tester judged stricter.
