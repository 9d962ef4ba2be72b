/*
 * Following another chain, in five parts: proofs, keys, steps, absences and the cap. They share no state, so each run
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
#define STAKINGS_OWN   9 /* a set counts only if the provider's staking chose it */
#define ONLY_BONDED   10 /* only a bonded validator opts in */
#define YOUNG_SET     11 /* a new claim to a key counts only against a set that was within the trusting period */
#define HEARD_SINCE   12 /* the absent stay suspended while their heartbeat is from before */
#define CAPPED        13 /* what is above the cap goes to the others */
#define BY_OPERATOR   14 /* a removal caps an operator's seats together */
#define TAKE_NOTHING  15 /* a removal's limit is no lower than what the largest has */
#define PROVE_AGAIN   16 /* a claim lapses before a set that is a trusting period later than its key was last seen bonded */
#define MAY_YET_LAND  17 /* the absent stay suspended while a heartbeat from before could still land */
#define STAKE_BACKS   18 /* a claim gets none of a key's power that is beyond its stake */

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

/* ---- Keys. A stranger registers another's key with the provider's staking, and opts in. Every header is true. ---- */

byte made, aged;                /* headers up to aged are older than the trusting period */
byte strangers, bonded, listed; /* by header: the key's record is the stranger's, is bonded, and a list has the key sign */
byte passing;                   /* that list's total passes for staking's, so the key's power is beyond the stranger's stake */
byte setWaits, setRefused, setCounts;
bool claimWaits, claimCounts;
byte claimed, waitedAtClaim;
byte agedAt[HEADERS + 1];       /* what aged was when each header was made */

#define Signs(n)    In(bonded | listed, n)
#define Unstaked(n) (RULE(STAKINGS_OWN) && In(listed & ~passing, n))
#define Holds(n)    (Signs(n) && !Unstaked(n))
#define HasKey      (Holds(setCounts) || Holds(setWaits) || Holds(setRefused))
#define Newest      (setWaits -> setWaits : (setRefused -> setRefused : setCounts))
#define Young(n)    (aged < n && n <= made)
#define TooLate(n)  (RULE(YOUNG_SET) && n && n <= agedAt[claimed])
#define Seen(n)     (claimed > agedAt[n] || claimCounts && Holds(setCounts) && setCounts > agedAt[n])
#define Outdated(n) (RULE(PROVE_AGAIN) && !Seen(n) || RULE(STAKE_BACKS) && In(passing, n))
#define Forget(n)   agedAt[n] = (n > aged || n == setWaits || n == setRefused || n == setCounts || n == claimed -> agedAt[n] : 0) /* for fewer states */

/* A key is free once its validator has unbonded, which takes longer than the trusting period. */
#define MayOwn(stranger) (In(strangers, made) == stranger || bonded >> aged + 1 == 0)

/* follow.Keeper.ProveSet and ProveOptIn */
#define Claim(n) \
	:: d_step { Young(n) && !setWaits && n > Newest -> setWaits = n } \
	:: d_step { Young(n) && !claimWaits && !claimCounts && n >= setCounts && In(strangers, n) && HasKey && \
		(In(bonded, n) || !RULE(ONLY_BONDED)) -> claimWaits = true; claimed = n; waitedAtClaim = setWaits }

/* proofs.apply. The floor may refuse any set but the first. */
inline apply(ripe) {
	if
	:: setRefused && !Unstaked(setRefused) -> claimCounts = claimCounts && !Outdated(setRefused); setCounts = setRefused; setRefused = 0
	:: setCounts
	:: else
	fi;
	if
	:: ripe && !TooLate(setCounts) -> claimCounts = !Outdated(setCounts); claimWaits = false; waitedAtClaim = 0
	:: else
	fi;
	claimCounts = claimCounts && HasKey;
	claimed = (claimWaits || claimCounts -> claimed : 0);
	Forget(1); Forget(2); Forget(3); Forget(4)
}

inline keys() {
	do
	:: atomic { made < HEADERS ->
		if
		:: MayOwn(true) -> strangers = strangers | 2 << made
		:: MayOwn(false)
		fi;
		made++; agedAt[made] = aged;
		if
		:: bonded = bonded | 1 << made
		:: skip
		fi;
		if
		:: listed = listed | 1 << made
		:: made == HEADERS -> listed = listed | 1 << made; passing = 1 << made /* only the last, for fewer states */
		:: skip
		fi }
	:: d_step { aged < made -> aged++; Forget(aged) }
	Claim(1) Claim(2) Claim(3) Claim(4)
	:: atomic { setWaits || claimWaits -> /* waits end in the order in which they began */
		if
		:: setWaits -> setRefused = setWaits; setWaits = 0
		:: skip
		fi;
		if
		:: claimWaits && !(setWaits && setWaits == waitedAtClaim) -> apply(true)
		:: true -> apply(false)
		fi }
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

/* ---- Absences, of one candidate. A tick is a step, and a heartbeat may live for any number of them. ---- */

#define TICKS 5

byte tick = 1, expired;         /* heartbeats that name a time up to expired no longer count */
byte sent, heard, suspended, lastAbsent; /* times, or 0 */
bool hasSeat, seatedUnheard;

inline absences() {
	do
	:: d_step { tick < TICKS -> tick++ }
	:: d_step { expired + 1 < tick -> expired++; heard = (heard > expired -> heard : 0) }
	:: d_step { !hasSeat -> sent = tick }
	:: d_step { !hasSeat && sent > expired && sent > heard -> heard = sent } /* Keeper.Heartbeat */
	:: atomic { true -> /* a block: Seats.judge, and then Seats.Next, which may lack a live quorum for either change */
		if
		:: suspended == tick || !hasSeat && (heard -> RULE(HEARD_SINCE) && heard < suspended : RULE(MAY_YET_LAND) && expired + 1 < suspended)
		:: else -> suspended = 0
		fi;
		if
		:: hasSeat && sent < tick -> suspended = tick; lastAbsent = tick
		:: skip
		fi;
		if
		:: hasSeat && suspended -> hasSeat = false
		:: !hasSeat && !suspended && heard -> hasSeat = true; seatedUnheard = heard < lastAbsent
		:: skip
		fi }
	od
}

/* ---- The cap, with the code's own arithmetic. Four operators have five seats: the first is changing keys, and has seats 0 and 1. ---- */

#define SEATS 5
#define UNITS 12
#define CAP   4
#define Max(a, b)  ((a) > (b) -> (a) : (b))
#define Sum(of)    (of[0] + of[1] + of[2] + of[3] + of[4])
#define Count(of)  ((of[0] > 0) + (of[1] > 0) + (of[2] > 0) + (of[3] > 0) + (of[4] > 0))
#define Equal(n)   ((UNITS - 1) / (n) + 1)
#define Own(of, n) (n == 0 -> of[0] + of[1] : (n == 1 -> 0 : of[n]))

byte had[SEATS];
bool aboveCap, takenFrom;
hidden byte weight[SEATS], has[SEATS], i, most, largest, spare, sum, given;

/* Set.Capped, from weight to has */
inline capped(limit) {
	most = Max(limit, Equal(Count(weight)));
	for (i : 0 .. SEATS - 1) { has[i] = 0 }
	i = 0; spare = UNITS;
	do
	:: i == SEATS -> break
	:: i < SEATS && RULE(CAPPED) && weight[i] * spare > most * Sum(weight) -> has[i] = most; spare = spare - most; weight[i] = 0; i = 0
	:: else -> i++
	od;
	sum = 0; given = 0;
	for (i : 0 .. SEATS - 1) {
		sum = sum + weight[i];
		has[i] = has[i] + sum * spare / Sum(weight) - given;
		given = sum * spare / Sum(weight)
	}
}

/* Nobody has more than the limit, or an equal share if they are too few for that. */
inline noneAbove(limit) {
	for (i : 0 .. SEATS - 1) { aboveCap = aboveCap || Own(has, i) > Max(limit, Equal(Count(has) - (has[0] && has[1]))) }
}

/* Any powers at all stand for the candidates' stakes, or for the seats that a removal has left. */
inline shares() {
	do
	:: d_step { Sum(had) < UNITS -> had[from]++ }
	:: d_step { from < SEATS - 1 -> from++ }
	:: from == SEATS - 1 && Sum(had) > 0 -> break
	od;
	if
	:: d_step { !had[1] -> /* a step's target, in which an operator has one key */
		for (i : 0 .. SEATS - 1) { weight[i] = had[i] }
		capped(CAP); noneAbove(CAP); skip }
	:: d_step { /* Set.refilled, for the absent and the barred alike */
		largest = CAP;
		for (i : 0 .. SEATS - 1) { weight[i] = (RULE(BY_OPERATOR) -> Own(had, i) : had[i]); largest = Max(largest, weight[i]) }
		largest = (RULE(TAKE_NOTHING) -> largest : CAP);
		capped(largest);
		largest = CAP;
		for (i : 0 .. SEATS - 1) { largest = Max(largest, Own(had, i)); takenFrom = takenFrom || Own(has, i) < Own(had, i) }
		noneAbove(largest); skip }
	fi
}

active proctype world() {
	byte from, to, amount;
	if /* the smallest first, so that a search for a failure is short */
	:: true -> absences()
	:: true -> shares()
	:: true -> proofs()
	:: true -> seats()
	:: true -> keys()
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
#define no_borrowed_power    (!(claimCounts && In(listed | bonded & ~strangers, setCounts)))
#define out_until_heard      (!seatedUnheard)
#define the_cap_is_kept      (!aboveCap)
#define only_removed_moves   (!takenFrom)

#ifndef PROPERTY
#define PROPERTY (no_forgery_counts && no_proof_is_undone && only_the_live_sit && a_day_behind_skips && enough_stay_seated && \
	no_borrowed_power && out_until_heard && the_cap_is_kept && only_removed_moves)
#endif

never { do :: assert(PROPERTY) od }
