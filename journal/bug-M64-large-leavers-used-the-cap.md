# M64. Large leavers used up the cap, and small ones in both sets blocked the swap

**Found by** the second internal test of the module's fixes, 9 January (notices4/5).

**How it showed.** Five members of both sets (1% each) stopped, and then two of the old set alone (16% and 17%). The two were shed, and every confirmation was missed. Never released.

**Cause.** Leavers were shed largest first. The choice does not matter to the quorum, but it does to the order of the new set's proposers.

**Fix.** Leavers that are in the new set are shed first. If whole seats then leave no quorum, parts are shed, as before.

**Cost.** A larger leaver may keep its seat instead. A member of both sets that stops once the cap is full still keeps its own.

**Test.** `TestLeaversInBothSetsAreShedFirst`.
