# K4-17. An endpoint's key is printed

Found by an earlier internal review, and shown in January 2027 (known/K4-17): a key in the host's name, the start of a password with a `/`, and a key that a server's error quotes.
The cause is that `admit.Name` shows whatever parses as the host, and that a server's error is passed on whole.
Open: not yet tried. `TestNoPartOfAPasswordWithASlashIsShown` is marked, and shows the second way.
