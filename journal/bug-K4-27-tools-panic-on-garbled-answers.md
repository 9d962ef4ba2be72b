# K4-27. `status`, `doctor` and `export` panic on garbled answers

Found by an earlier internal review, and shown in January 2027 (known/K4-27-panics-on-garbled-answers).
The cause is that an amount which an answer leaves out is nil, and is used unchecked.
Open: not yet tried. `TestAnAnswerThatLacksAnAmountCausesNoPanic` is marked, and shows one of the five places.
