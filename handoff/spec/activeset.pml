/*
 * Who is in the active set: a provider that queues its updates until an epoch, a plan that is cancelled and approved
 * again, and validators that are shed. It leaves out heights and votes, which changeover.pml has.
 * Rules are removed as there, with -DWITHOUT=NAME.
 */

#define PROVE_NEWEST    1 /* no set is offered until it is proven to be the provider's newest */
#define PROOF_PER_PLAN  2 /* the proof is of a header after the plan's last approval */
#define ALL_RECEIVED    3 /* every packet that the provider had sent by then has been received */
#define WHOLE_QUEUE     4 /* and every update that it had queued is folded in */
#define FOLD_ONCE       5 /* such an update changes nothing when it comes again as a packet */
#define PROVE_SILENCE   6 /* that there has been no update can be proven too */
#define CAP_ONLY_NEW    7 /* the allowance limits new shedding, and brings nobody back */
#define SHED_UNOFFERED  8 /* a validator stays shed while its source does not offer it */
#define NOTICE_ONCE     9 /* a notice of leaving is refused once a later heartbeat has undone it */
#define CAP_OF_PRESENT 10 /* new shedding is within the cap of the stake that is left, too */
#define SHED_FILL      11 /* the shed fill what the seats would lack once stake has left them */
#define PART_STAYS     12 /* a leaver that does not fit the cap keeps the rest of its seat */
#define NEEDS_NOTICE   13 /* silence alone sheds only under a plan that sets shed_after */
#define NONE_PASSED    14 /* and only such a plan passes anyone over */

#ifndef WITHOUT
#define WITHOUT 0
#endif
#define RULE(name) (WITHOUT != name)

#define EPOCHS 3
#define PLANS  2

mtype = { Idle, Pending, Cancelled, Swapped };

mtype phase = Idle;
byte  plans;

/* ---- The provider. Its sets are numbered from 0, the launch set, and update n leads to set n. ---- */

byte  epochs, decided, sent;            /* updates above sent, up to decided, are in its queue */
bool  channelOpen;

bool  carried;                          /* a courier has a proof, of: */
byte  carriedDecided, carriedSent, carriedPlan;

byte  received, version;                /* on the chain: packets, and the set that it has */
bool  proven;

/* ---- Three validators, whom the provider's sets have too. The others never miss a block, and begin with 4 between them. ---- */

#define ALL 7
#define Power(set) (((set) & 1) * stake + (((set) >> 1) & 1) + (((set) >> 2) & 1))

byte  stake = 1;                        /* the first one's power, which a delegation raises */
byte  others = 4;                       /* which is withdrawn by halves, in runs with no epoch, for fewer states */
byte  offered = ALL, activeSet = ALL, shed, allowance;
byte  seats = 7;                        /* the power of the active set, with what the shed fill */
bool  shedAfter;                        /* the latest plan sets it */
bool  noticeSent, noticeUndone;         /* the second one's. Anyone may hold it back, and send it again. */

/* What the properties watch. */
byte  atApproval, atSwap;               /* the provider's set at the last approval, and the set swapped in */
byte  unheard;                          /* shed, and with no heartbeat since */
byte  leastStake = 7;
bool  replayed, atRest, overCap, unasked;

#define Stake     (others + Power(offered))
#define Min(a, b) ((a) < (b) -> (a) : (b))

/* Shedding.Next and Seats, and Keeper.activate */
inline activate() {
	shed = (RULE(SHED_UNOFFERED) -> shed : shed & offered);
	shed = (RULE(CAP_ONLY_NEW) || Power(shed & offered) <= allowance -> shed : shed & (shed - 1));
	activeSet = offered & ~shed;
	seats = Min(seats, Stake - Stake / 3);
	seats = (RULE(SHED_FILL) && seats > others + Power(activeSet) -> seats : others + Power(activeSet));
	leastStake = Min(leastStake, Stake)
}

inline shedOne(v) {
	seats = seats - Power(v); shed = shed | v; unheard = unheard | v;
	overCap = overCap || Power(shed & offered) > Stake / 3;
	activate()
}

#define MayShed(v) (phase == Pending && (activeSet & v) && Power((shed | v) & offered) <= (RULE(CAP_OF_PRESENT) -> Min(allowance, Stake / 3) : allowance))

#define Validator(v) \
	:: atomic { MayShed(v) && !(silenced & v) && (shedAfter || !RULE(NEEDS_NOTICE)) -> \
		silenced = silenced | v; unasked = unasked || !shedAfter; shedOne(v) } \
	:: atomic { (shed & offered & v) -> shed = shed & ~v; unheard = unheard & ~v; \
		noticeUndone = noticeUndone || v == 2 && noticeSent; activate() } /* a heartbeat */

#define MayProve (carried && (!RULE(PROOF_PER_PLAN) || carriedPlan == plans) && \
	(!RULE(ALL_RECEIVED) || received >= carriedSent) && (RULE(PROVE_SILENCE) || carriedDecided > 0))

/* ---- Everything that can happen next ---- */

active proctype world() {
	byte silenced;                      /* each falls silent once, and the first is jailed once, so that runs end */
	bool jailed;
	do
	/* Keeper.Plan. Its allowance is a third, or nothing, and it may set shed_after. */
	:: atomic { plans < PLANS && (phase == Idle || phase == Cancelled) ->
		if
		:: allowance = Stake / 3; shedAfter = true
		:: allowance = Stake / 3; shedAfter = false
		:: allowance = 0; shedAfter = true
		fi;
		plans++; phase = Pending; atApproval = decided; proven = proven && !RULE(PROOF_PER_PLAN); activate() }
	:: atomic { phase == Pending && plans < PLANS -> phase = Cancelled }
	:: atomic { phase == Pending && !channelOpen -> channelOpen = true }

	/* An epoch may change the set or not. The provider sends its queue only then, and only on an open channel. */
	:: atomic { epochs < EPOCHS && others == 4 ->
		if
		:: decided++
		:: skip
		fi;
		epochs++; sent = (channelOpen -> decided : sent) }
	:: atomic { received < sent ->
		received++;
		version = (RULE(FOLD_ONCE) && received < version -> version : received) }

	/* provider.Keeper.ProveNewest. A courier may keep a proof for any time before it shows it. */
	:: atomic { channelOpen && !proven && (!carried || carriedPlan != plans) ->
		carried = true; carriedDecided = decided; carriedSent = sent; carriedPlan = plans }
	:: atomic { !proven && MayProve ->
		proven = true;
		version = (RULE(WHOLE_QUEUE) && carriedDecided > carriedSent && carriedDecided > version -> carriedDecided : version) }

	/* A swap applies the whole set. The gate, which is in changeover.pml, has counted the shed as absent. */
	:: atomic { phase == Pending && channelOpen && (proven || !RULE(PROVE_NEWEST)) ->
		phase = Swapped; atSwap = version; shed = 0; unheard = 0; activate();
		if /* and the next block may pass one over */
		:: shedAfter || !RULE(NONE_PASSED) -> unasked = unasked || !shedAfter; shedOne(4)
		:: skip
		fi }

	Validator(1) Validator(2) Validator(4)
	:: atomic { phase == Pending && !noticeSent -> noticeSent = true }
	/* A notice sheds after ten minutes, or if the chain would stall, which crashes that are not modelled can bring about at any time. */
	:: atomic { MayShed(2) && noticeSent && (!RULE(NOTICE_ONCE) || !noticeUndone) ->
		replayed = noticeUndone; shedOne(2) }
	/* Shedding.Update, for the first one's notice */
	:: atomic { phase == Pending && (activeSet & 1) && !(silenced & 1) && !MayShed(1) && seats > Stake - Stake / 3 ->
		silenced = silenced | 1; shed = shed | 1; unheard = unheard | 1;
		seats = (RULE(PART_STAYS) -> seats : seats - stake); activate() }
	:: atomic { stake < 3 -> stake++; activate() }
	:: atomic { others > 1 && epochs == 0 -> others = others / 2; activate() }
	:: atomic { !jailed -> jailed = true; offered = ALL & ~1; activate() }
	:: atomic { offered != ALL -> offered = ALL; activate() }

	:: timeout -> atRest = true; break
	od
}

/* ---- The properties ---- */

#define never_a_replaced_set (phase != Swapped || atSwap >= atApproval && version >= atSwap)
#define the_swap_is_made     (!atRest || phase == Swapped)
#define shed_until_heard     ((activeSet & unheard) == 0)
#define a_notice_counts_once (!replayed)
#define only_a_notice_sheds  (!unasked)
#define shed_within_the_cap  (!overCap && seats >= leastStake - leastStake / 3)

#ifndef PROPERTY
#define PROPERTY (never_a_replaced_set && the_swap_is_made && shed_until_heard && a_notice_counts_once && only_a_notice_sheds && shed_within_the_cap)
#endif

never { do :: assert(PROPERTY) od }
