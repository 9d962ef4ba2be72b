# K4-17. An endpoint's key is printed

Found by an earlier internal review, and shown in January 2027 (known/K4-17).

| The key was | Cause | Fix |
|---|---|---|
| In the host's name | `admit.Name` showed the host, and so did the resolver's errors | A subdomain of eight characters or more is shown as `*` |
| A password such as `7351/Xy` | The slash ends a URL's host, so the user was taken for that and `7351` for the port | An address with an `@` after a `/` or `?` is refused, without being quoted |
| Quoted by the server | Its error was passed on whole | Every error leaves by one door, which takes out each part of the address that has eight characters or more |

**Why eight.** Callers recognise errors by their words, so a path such as `/rpc` or `/tx` must not be taken out of them. Hiding every subdomain would have made `val1` and `val2` of one domain look alike.
An alias for each endpoint would have been a setting that nobody knows to use until the key is in a log.

**Tests.** `TestNoPartOfAPasswordWithASlashIsShown`, `TestAKeyInAHostsNameIsNotShown` and `TestAKeyThatAServerQuotesIsNotShown` failed before.

**Cost.** A harmless long subdomain is hidden too. Endpoints that then look alike are numbered. An `@` in a path or a query must now be written `%40`.
