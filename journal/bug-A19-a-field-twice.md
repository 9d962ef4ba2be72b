# A19. A listing could show a payee that its key had not signed

Found by an internal tester. It broke D60. A plan always got the signed values.

**How it showed.** A listing was accepted with `payee` twice, with `payee` and `PAYEE`, or with text after a stray `}`. A voter who read the file could see the unsigned value.

**Cause.** Go's decoder takes the last field of a name, in whatever case, and says that nothing follows if the next byte closes something.

**Fix.** Each name must be in lower case and come once, and the file must end with the listing. Another tester then hid text beyond the 16 KiB that are read, so a longer file is refused too.

**Test.** `TestWhatIsNotOneListingForThisChainIsRefused` has those cases, and failed before. The tester's script, which needs a running chain, was not run again.

**Cost.** None for a file that the `listing` command wrote.
