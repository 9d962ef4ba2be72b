# M130. A backdated edit could claim a newcomer's listing (fixed)

**How it showed.** [An internal review](internal-review-33.md) found it by reading, before any release had edits.

**Cause.** A member may rotate only to a listing that is newer than its last edit, [so that it cannot take a newcomer's name and payee, and then claim that newcomer's listing](own-affairs.md#who-may-ask).
The edit's time was that of its consent, which the member chooses, and which may be a day old. So for a day after a newcomer published, the rule stopped nobody. The attack also needs the key of the newcomer's payee.

**Fix.** A profile also keeps the time of the block that had its last edit, and a rotation goes by that. Replays are still judged by the consent's time, so that two edits can be signed first and sent later.

**Test.** `TestABackdatedEditClaimsNoListingThatWasPublishedBeforeIt` failed before the fix.
