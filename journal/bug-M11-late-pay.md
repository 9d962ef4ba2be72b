# M11. A late listed validator's pay went to the others

**How it showed.** During its grace, the others were paid a third more than was due.

**Cause.** The grace took it out of the commit before the list added up the total.

**Fix.** Each source is given the whole commit, and who is excused. A list punishes no absence, and so excuses nobody.

**Tests.** `TestThePayOfALateListedValidatorGoesToTheStakers`.

**Cost.** `Source.HandleLastCommit` has another argument.
