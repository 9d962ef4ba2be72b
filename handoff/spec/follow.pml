/*
 * Following another chain: whether one operator's opt-in counts, and how seats move. The two share no state, so each run
 * is of one of them. Rules are removed as in changeover.pml, with -DWITHOUT=NAME.
 */

#define WAIT_DELAY     1 /* a proof counts only after there has been time to report its header */
#define DISCARD        2 /* a proof that waits is dropped if the client freezes */
#define AFTER_RECOVERY 3 /* a recovered client's earlier headers prove nothing */
#define HEIGHTS_RISE   4 /* a proof is of a later header than the last, even if that one opted out */
#define ONLY_READY     5 /* a newcomer needs a heartbeat */
#define LIVE_QUORUM    6 /* no change is made that lacks one */
#define SMALL_STEPS    7 /* a day's steps move no more than the turnover */
#define FLOOR          8 /* no step is taken towards too few */

#ifndef WITHOUT
#define WITHOUT 0
#endif
#define RULE(name) (WITHOUT != name)

/* ---- Proofs. Headers are numbered from 1, and each has a bit in the sets below. ---- */

#define HEADERS 4
#define In(set, n) (((set) >> (n)) & 1)

byte headers, tagged, forged, beforeRecovery;
bool unreported, frozen;        /* someone reports a forgery within the delay: that is assumed */
byte waiting, counts;           /* the header of the entry that waits, and of the last that has counted */
bool undone;

#define Last (waiting -> waiting : (In(tagged, counts) || RULE(HEIGHTS_RISE) -> counts : 0))

/* follow.Keeper.ProveOptIn. Anyone may keep a proof, and send it at any time. */
#define Prove(n) \
	:: atomic { n <= headers && !frozen && n > Last && In(tagged, n) != In(tagged, Last) && \
		!(RULE(AFTER_RECOVERY) && n <= beforeRecovery) -> waiting = n }

inline proofs() {
	do
	:: atomic { headers < HEADERS && !frozen ->
		headers++;
		if
		:: tagged = tagged | 1 << headers
		:: skip
		fi;
		if
		:: forged = forged | 1 << headers; unreported = true
		:: skip
		fi }
	Prove(1) Prove(2) Prove(3) Prove(4)
	:: atomic { waiting && !frozen && !(RULE(WAIT_DELAY) && unreported) -> undone = waiting < counts; counts = waiting; waiting = 0 }
	:: atomic { unreported -> unreported = false; frozen = true; waiting = (RULE(DISCARD) -> 0 : waiting) }
	:: atomic { frozen -> frozen = false; beforeRecovery = headers }
	:: break
	od
}

/* ---- Seats, of four validators. A step moves one unit of six, so two make a day's turnover of a third. ---- */

#define WHOLE 6
#define DAY   2
#define FEWEST 2
#define Power(of, set) (In(set, 0) * of[0] + In(set, 1) * of[1] + In(set, 2) * of[2] + In(set, 3) * of[3])
#define Size(set)      (In(set, 0) + In(set, 1) + In(set, 2) + In(set, 3))
#define Seated         ((seat[0] > 0) | (seat[1] > 0) << 1 | (seat[2] > 0) << 2 | (seat[3] > 0) << 3)
#define Quorum(set)    (3 * Power(seat, set) > 2 * WHOLE)
#define Wanted         (optedIn & (RULE(ONLY_READY) -> Seated | running : 15))

byte seat[4] = { 2, 2, 2, 0 };
byte trusted[4] = { 2, 2, 2, 0 };
byte optedIn = 7, running = 7, behind;  /* a light client trusts the seats of so many steps ago */
bool seatedDead;

/* Seats.Next. Stake may ask for any powers among the wanted, so power may move to one of them from anyone.
 * A real step gives to all who gain, so newcomers come first. */
inline move() {
	select(from : 0 .. 3);
	select(to : 0 .. 3);
	amount = (RULE(SMALL_STEPS) -> 1 : seat[from]);
	if
	:: In((Wanted & ~Seated -> Wanted & ~Seated : Wanted), to) && seat[from] >= amount + In(Wanted, from) && (!RULE(FLOOR) || Size(Wanted) >= FEWEST) ->
		seat[from] = seat[from] - amount; seat[to] = seat[to] + amount;
		if
		:: RULE(LIVE_QUORUM) && !Quorum(running) -> seat[from] = seat[from] + amount; seat[to] = seat[to] - amount
		:: else -> behind++; seatedDead = seat[to] == amount && from != to && !In(running, to)
		fi
	:: else
	fi;
	from = 0; to = 0; amount = 0
}

#define Validator(n) \
	:: optedIn = optedIn ^ 1 << n \
	:: atomic { Quorum(running ^ 1 << n) -> running = running ^ 1 << n } /* more failures would stall any chain */

inline seats() {
	do
	:: atomic { behind < DAY -> move() }
	:: d_step { trusted[0] = seat[0]; trusted[1] = seat[1]; trusted[2] = seat[2]; trusted[3] = seat[3]; behind = 0 }
	Validator(0) Validator(1) Validator(2) Validator(3)
	od
}

active proctype world() {
	byte from, to, amount;
	if
	:: true -> proofs()
	:: true -> seats()
	fi
}

/* ---- The properties ---- */

#define Skips(signers) (!Quorum(signers) || 3 * Power(trusted, signers) > WHOLE)
#define Skips4(n)      (Skips(n) && Skips(n + 1) && Skips(n + 2) && Skips(n + 3))

#define no_forgery_counts    (!In(forged, counts))
#define no_proof_is_undone   (!undone)
#define only_the_live_sit    (!seatedDead && Quorum(running))
#define a_day_behind_skips   (Skips4(0) && Skips4(4) && Skips4(8) && Skips4(12))
#define enough_stay_seated   (Size(Seated) >= FEWEST)

#ifndef PROPERTY
#define PROPERTY (no_forgery_counts && no_proof_is_undone && only_the_live_sit && a_day_behind_skips && enough_stay_seated)
#endif

never { do :: assert(PROPERTY) od }
