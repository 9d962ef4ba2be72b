# C75. Some keys that a server quoted were still printed

Found by the internal test of the fixes of links, 9 January 2027 (links3/7).

**How it showed.** A server's error quoted a key from its host's name, or a password of seven characters. `status` printed it.

**Cause.** The fix of K4-17 hid a label only within the whole name, and nothing under eight characters.

**Fix.** A hidden label is also taken out where it stands alone, and so is a password of four characters or more.

**Test.** `TestALabelOrAShortPasswordThatIsQuotedAloneIsNotShown` failed before.

**Cost.** Neither is taken out if it could be a word or a number of an error, since callers recognise errors by those. That is up to 15 small letters for a label, and up to seven small letters or seven digits for a password.
