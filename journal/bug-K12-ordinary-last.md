# K12. Nothing checked that `Ordinary.Install` comes last

A pre-blocker that was wrapped later, and decoded a transaction, had it executed too early. That was mended with [F10](bug-F10-ordinary-rules.md), and `TestWhatIsWrappedAfterOrdinaryIsNotPassedOver` shows it.
