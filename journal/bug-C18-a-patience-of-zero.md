# C18. `propose plan --patience 0s` wrote two minutes

In a plan, zero stands for the default. The flag now refuses it. `TestAPlanHasThePatienceThatWasAskedForOrIsRefused` shows it.
