/*
 * A chain's life: plan after plan, for any source, any of them cancelled. changeover.pml looks into
 * one handoff. This model takes its results as given, has each set's nodes come and go together, and
 * looks at what one handoff can do to another. Rules are removed as there, with -DWITHOUT=NAME.
 */

#define FRESH_HEARTBEATS 1 /* a heartbeat vouches for one plan only */
#define STAY_IF_PLANNED  2 /* the members of a pending plan's set may not leave */
#define EVERY_HANDOFF    3 /* each handoff header is kept and landed, and not only the last */
#define INCUMBENT_ONLY   4 /* only the source in power changes the set */
#define JUDGE_BY_HEIGHT  5 /* an offence goes to the source that was in power at its height */
#define CLOSE_AFTER_L    6 /* a provider's channel is closed only once its validators have signed their last */
#define NEW_CONSUMER     7 /* going back to a provider takes a new channel */

#ifndef WITHOUT
#define WITHOUT 0
#endif
#define RULE(name) (WITHOUT != name)

/* ---- Sources. A set is a mask of four keys with equal power. ---- */

#define STAKING 0
#define PROVIDER     1
#define LIST    2

#define OWN    15                       /* keys 0 1 2 3 */
#define HUB0   120                      /* keys 3 4 5 6: one is shared */
#define HUB1   240                      /* keys 4 5 6 7, after the provider's update */
#define LISTED 3840                     /* keys 8 9 10 11 */
#define Offer(s)     ((s) == STAKING -> OWN : ((s) == LIST -> LISTED : providerSet))
#define IsOf(set, s) ((s) == PROVIDER -> (set) == HUB0 || (set) == HUB1 : (set) == Offer(s))

hidden byte sizeOf[4096];               /* a table, filled in at the start */

/* ---- State ---- */

#define LAST  13                        /* the model's last height */
#define PLANS 3

mtype = { Idle, AwaitingReadiness, Committed, Switched, Cancelled };

byte  tip = 1;
short signs[LAST + 3] = OWN;            /* CometBFT's set for each height */

mtype phase = Idle;                     /* of the latest plan; arming only delays the swap */
byte  plans, planned;                   /* how many there have been, and the latest's source */
byte  handoffs, L[PLANS], to[PLANS];    /* the history */
byte  beating;                          /* a bit for each source whose nodes have sent heartbeats */

short providerSet = HUB0;
bool  channelOpen, serving;

byte  running = 1 << STAKING;           /* a bit for each source whose nodes are at the tip */
byte  trusted = 1;                      /* the light client's latest height */

/* What the properties watch. */
byte  owner[LAST + 3];                  /* whose set each height was given */
bool  blind, misjudged, atRest;

/* ---- The chain ---- */

#define Has(mask, s) (((mask) >> (s)) & 1)
#define Since(i, h)  (handoffs > (i) && L[i] < (h))
/* History.InPowerAt */
#define InPowerAt(h) (Since(2, h) -> to[2] : (Since(1, h) -> to[1] : (Since(0, h) -> to[0] : STAKING)))
#define Incumbent    InPowerAt(tip + 2)
#define LastL        (handoffs -> L[handoffs - 1] : 0)

/* provider.Keeper.EndBlock */
inline tendProvider() {
	if
	:: InPowerAt(RULE(CLOSE_AFTER_L) -> tip : tip + 2) == PROVIDER -> serving = true
	:: else -> channelOpen = channelOpen && !serving; serving = false
	fi
}

inline endBlock() {
	signs[tip + 2] = signs[tip + 1];
	owner[tip + 2] = owner[tip + 1];
	if
	:: phase == AwaitingReadiness && Has(beating, planned) ->
		phase = Committed; L[handoffs] = tip + 1; to[handoffs] = planned; handoffs++;
		signs[tip + 2] = Offer(planned); owner[tip + 2] = planned;
		blind = blind || !Has(running, planned)
	:: phase == Committed && tip > LastL -> phase = Switched
	:: phase != Committed && tip > LastL + 1 -> signs[tip + 2] = (RULE(INCUMBENT_ONLY) || !channelOpen -> Offer(Incumbent) : providerSet)
	:: phase != Committed || tip <= LastL   /* the gate stays closed, or an update is held */
	fi;
	tendProvider()
}

/* Keeper.Plan, and the provider's Prepare. A link that has been left is never taken up again. */
#define Plan(s) \
	:: atomic { plans < PLANS && phase != AwaitingReadiness && phase != Committed -> \
		channelOpen = channelOpen || (s) == PROVIDER && (RULE(NEW_CONSUMER) || handoffs == 0); \
		beating = (RULE(FRESH_HEARTBEATS) -> 0 : beating); phase = AwaitingReadiness; planned = s; plans++ }

/* ---- Nodes: Keeper.describeLeaving ---- */

#define Needed(s) (InPowerAt(tip) == (s) || InPowerAt(tip + 1) == (s) || Incumbent == (s) || \
	RULE(STAY_IF_PLANNED) && phase == AwaitingReadiness && planned == (s))
#define Nodes(s) \
	:: atomic { !Has(running, s) && phase == AwaitingReadiness && planned == (s) && !Has(beating, s) -> running = running | 1 << (s) } \
	:: atomic { Has(running & ~beating, s) && phase == AwaitingReadiness && planned == (s) -> beating = beating | 1 << (s) } \
	:: atomic { Has(running, s) && !Needed(s) && (phase != AwaitingReadiness || planned != (s) || Has(beating, s)) -> running = running & ~(1 << (s)) }

/* ---- The light client, with the commit that is of least use to it. Only the tip and handoff headers are at hand. ---- */

#define Verifies(h) ((h) == trusted + 1 || 3 * (sizeOf[signs[trusted + 1] & signs[h]] - 1) > 4)
#define CanLand(h)  ((h) > trusted && (h) <= tip && Verifies(h))
#define Courier(i) \
	:: atomic { handoffs > (i) && (RULE(EVERY_HANDOFF) || handoffs == (i) + 1) && CanLand(L[i]) -> trusted = L[i] }

/* ---- Everything that can happen next ---- */

active proctype world() {
	short i;
	d_step {
		for (i : 1 .. 4095) { sizeOf[i] = sizeOf[i >> 1] + (i & 1) }
		i = 0
	}
	do
	Plan(STAKING) Plan(PROVIDER) Plan(LIST)
	:: atomic { phase == AwaitingReadiness -> phase = Cancelled }
	:: atomic { providerSet == HUB0 && channelOpen -> providerSet = HUB1 }
	Nodes(STAKING) Nodes(PROVIDER) Nodes(LIST)

	:: atomic { CanLand(tip) -> trusted = tip } /* a relayer that offers only the newest header */
	Courier(0) Courier(1) Courier(2)

	:: atomic {
		tip < LAST && Has(running, owner[tip + 1]) ->
		tip++;
		for (i : 1 .. tip) { misjudged = misjudged || InPowerAt(RULE(JUDGE_BY_HEIGHT) -> i : tip) != owner[i] }
		i = 0;
		endBlock()
	}
	:: timeout -> atRest = true; break
	od
}

/* ---- The properties ---- */

#define never_hands_to_absent (!blind && (!atRest || tip == LAST))
#define clients_cross_all     (!atRest || trusted == tip)
#define sets_are_the_sources  (IsOf(signs[tip], owner[tip]) && !misjudged)
#define provider_left_in_order     ((owner[tip] != PROVIDER || channelOpen) && (owner[tip] == PROVIDER || !serving))

#ifndef PROPERTY
#define PROPERTY (never_hands_to_absent && clients_cross_all && sets_are_the_sources && provider_left_in_order)
#endif

never { do :: assert(PROPERTY) od }
