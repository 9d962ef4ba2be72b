# C17. The headline sent away validators of the new set

`status` and the page said "The old validators may leave", though the sets may overlap. They now say it of those who are not in the new set. `TestTheHeadlineDoesNotSendAwayValidatorsOfTheNewSet` shows it.
