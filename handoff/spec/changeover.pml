/*
 * One changeover, from the plan to a few blocks past the handoff: the chain, the provider, nodes that
 * join and leave, and one light client. Any step may be delayed for any time, which stands for
 * crashes, partitions and slow relayers. README.md says what is left out.
 *
 * Each rule of the protocol is a macro that check.sh can remove with -DWITHOUT=NAME.
 */

#define TWO_THIRDS      1 /* a block needs more than two-thirds of its set, not half */
#define SIGNING_GUARD   2 /* a validator that has lost its disk does not sign again at that height */
#define NO_WAY_BACK     3 /* after the swap, no timer returns power to the old set */
#define WHOLE_SWAP      4 /* the swap removes whoever is active and not in the new set */
#define HANDOFF_AT_H1   5 /* L is one above the block that returns the swap */
#define GATE            6 /* the swap waits for a quorum of the exact new set to be ready */
#define ARCHIVE         7 /* light blocks outlive pruning */
#define READY_IS_FULL   8 /* being ready includes holding the archive */
#define STAY_UNTIL_L1   9 /* old validators leave only once L+1 is committed */
#define COURIER        10 /* someone lands headers other than the newest */
#define IN_SEQUENCE    11 /* the provider's updates are received in order, once each */
#define FOLD           12 /* each update is folded into those before it, applied or not */
#define PROVEN_CHANNEL 13 /* updates count only on the channel that is proven to be this chain's */

#ifndef WITHOUT
#define WITHOUT 0
#endif
#define RULE(name) (WITHOUT != name)

/* ---- Validators. A set is a mask of keys with equal power; one in each set is dishonest. ---- */

#define OLD   15                        /* keys 0 1 2 3 */
#define HUB0  240                       /* keys 4 5 6 7: the launch set */
#define HUB1  368                       /* keys 4 5 6 8 */
#define HUB2  912                       /* keys 4 7 8 9 */
#define NEW   (HUB0 | HUB1 | HUB2)
#define STRANGER  1024                  /* key 10, whose own consumer sends updates too */
#define DISHONEST (1 | 16 | STRANGER)

hidden byte sizeOf[2048];               /* a table, filled in at the start */

#define Bit(s, k) (((s) >> (k)) & 1)
#define Lowest(s) ((s) & -(s))
#define Size(s)   sizeOf[s]
#define Quorum(set, who) (3 * Size((set) & (who)) > 2 * Size(set))
#define Version(set) ((set) == HUB0 -> 1 : ((set) == HUB1 -> 2 : ((set) == HUB2 -> 3 : 0)))

/* ---- State ---- */

#define LAST 9                          /* the model's last height */
#define KEEP 2                          /* blocks that a node does not prune */

mtype = { Planned, AwaitingReadiness, Armed, Committed, Switched, Cancelled };

byte  tip = 1;
short signs[LAST + 3] = OLD;            /* CometBFT's set for each height */

mtype phase = Planned;                  /* handoff.Progress */
byte  L;                                /* zero until the swap */
short activeSet = OLD;                  /* the set last returned to CometBFT */
short offered = HUB0;                   /* the launch set, with updates folded in */
byte  received;                         /* updates so far */
bool  channelProven;

bool  oldPresent = true;
short joined, filled;                   /* honest new nodes with state, and with the whole archive */
byte  firstExecuted;                    /* by any of them */
bool  spread = true;                    /* the tip has reached new nodes */

byte  trusted = 1;                      /* the light client's latest height */

/* What the properties watch. */
bool  forked, disordered, atRest;
short authority = OLD;                  /* the set whose quorum committed the tip */

/* ---- The chain ---- */

#define Swapped (phase == Committed || phase == Switched)
#define Present ((oldPresent -> OLD : 0) | (spread -> joined : 0) | (DISHONEST & ~OLD))
#define Ready   ((RULE(READY_IS_FULL) -> filled : joined) | DISHONEST)
#define Fallback (!RULE(NO_WAY_BACK) && Swapped -> OLD : 0)
#define Enough(set, votes) (RULE(TWO_THIRDS) -> Quorum(set, votes) : 2 * Size((set) & (votes)) >= Size(set))
#define Commits(votes) (Enough(signs[tip + 1], votes) || Quorum(Fallback, votes))

/* Two blocks compete. An honest validator signs one of them, and a dishonest one signs both. */
inline vote() {
	voters = (signs[tip + 1] | Fallback) & Present;
	votesA = voters & DISHONEST;
	votesB = votesA;
	voters = voters & ~DISHONEST;
	do
	:: voters ->
		if
		:: votesA = votesA | Lowest(voters)
		:: votesB = votesB | Lowest(voters)
		:: !RULE(SIGNING_GUARD) -> votesA = votesA | Lowest(voters); votesB = votesB | Lowest(voters)
		fi;
		voters = voters & ~Lowest(voters)
	:: else -> break
	od
}

/* Keeper.activate: CometBFT is given a difference, which takes effect two blocks on. */
inline activate(set) {
	signs[tip + 2] = (signs[tip + 1] & ~(RULE(WHOLE_SWAP) -> activeSet & ~(set) : 0)) | (set);
	activeSet = set
}

/*
 * Progress.Advance, and situation.follow. Margin, patience, a backlog, absent proposers, expiry of heartbeats
 * and the confirmation can only keep the gate closed, so here it may be closed at any time. Likewise
 * an update may be held at any time, and for any time.
 */
#define GateMayOpen (!RULE(GATE) || Quorum(offered, Ready))

inline endBlock() {
	signs[tip + 2] = signs[tip + 1];
	if
	:: phase == Planned && channelProven          -> phase = AwaitingReadiness
	:: phase == AwaitingReadiness && GateMayOpen             -> phase = Armed
	:: phase == Armed && GateMayOpen              -> phase = Committed; L = tip + RULE(HANDOFF_AT_H1); activate(offered)
	:: phase == Armed                             -> phase = AwaitingReadiness
	:: phase == Committed && tip > L              -> phase = Switched
	:: phase == Switched                          -> activate(offered)
	:: phase != Armed && (phase != Committed || tip <= L)
	:: !Swapped                                   -> phase = Cancelled
	fi
}

inline makeBlock() {
	vote();
	if
	:: Commits(votesA) && Commits(votesB) -> forked = true
	:: Commits(votesA) ->
		tip++;
		authority = (Enough(signs[tip], votesA) -> signs[tip] : OLD);
		disordered = disordered || L > 0 && tip > L && (Version(signs[tip]) == 0 || Version(signs[tip]) < Version(signs[tip - 1]));
		spread = (authority & OLD) == 0;
		endBlock()
	:: else
	fi;
	votesA = 0; votesB = 0
}

/* ---- The provider. A relayer may offer any of its updates, at any time and any number of times. ---- */

#define Due(sequence) (!RULE(IN_SEQUENCE) || received == sequence - 1)

/* An update is a difference between two of the provider's sets. */
inline receive(sequence, from, to) {
	offered = ((RULE(FOLD) || !Swapped -> offered : activeSet) & ~(from & ~to)) | (to & ~from);
	received = sequence
}

/* ---- Nodes, and what the honest ones serve ---- */

#define Unpruned(h) (RULE(ARCHIVE) || (h) + KEEP > tip)
#define NewHolds(h) (joined && ((h) < tip || spread) && (filled || (h) >= firstExecuted))
#define Served(h)   (Unpruned(h) && (oldPresent || NewHolds(h)))
#define MayLeave    (L > 0 && tip >= L + RULE(STAY_UNTIL_L1))

/* A new node fetches a snapshot, and then the archive from any node that has it. */
#define NewNode(k) \
	:: atomic { !Bit(joined, k) && (oldPresent || joined) -> firstExecuted = (joined -> firstExecuted : tip + 1); joined = joined | 1 << k } \
	:: atomic { Bit(joined & ~filled, k) && (oldPresent || filled) -> filled = filled | 1 << k }

/* ---- The light client: ibc-go's rule, with the commit that is of least use to it ---- */

#define Absentees(set) ((Size(set) - 1) / 3)
#define Verifies(h) ((h) == trusted + 1 || \
	3 * (Size(signs[trusted + 1] & signs[h]) - Absentees(signs[h])) > Size(signs[trusted + 1]))
#define CanLand(h)  ((h) > trusted && (h) <= tip && Served(h) && Served(trusted + 1) && Verifies(h))
#define Courier(h)  :: atomic { RULE(COURIER) && CanLand(h) -> trusted = h }

/* ---- Everything that can happen next ---- */

active proctype world() {
	short voters, votesA, votesB;
	d_step {
		for (voters : 1 .. 2047) { sizeOf[voters] = sizeOf[voters >> 1] + (voters & 1) }
		voters = 0
	}
	do
	:: atomic { !channelProven -> channelProven = true }
	:: atomic { !spread && oldPresent -> spread = true }
	:: atomic { oldPresent && MayLeave -> oldPresent = false }

	:: atomic { Due(1) -> receive(1, HUB0, HUB1) }
	:: atomic { Due(2) -> receive(2, HUB1, HUB2) }
	:: atomic { !RULE(PROVEN_CHANNEL) && !(offered & STRANGER) -> offered = offered | STRANGER }

	NewNode(5) NewNode(6) NewNode(7) NewNode(8) NewNode(9)

	:: atomic { CanLand(tip) -> trusted = tip } /* a relayer that offers only the newest header */
	Courier(2) Courier(3) Courier(4) Courier(5) Courier(6) Courier(7) Courier(8)

	:: atomic { tip < LAST && Commits(Present) -> makeBlock() }
	:: timeout -> atRest = true; break
	od
}

/* ---- The properties ---- */

#define one_block_per_height (!forked)
#define no_old_authority     (L == 0 || tip <= L || (authority & OLD) == 0)
#define provider_order_is_kept    (!disordered)
/* Every run comes to rest, and the client may have slept through any part of it. */
#define clients_can_cross    (!atRest || trusted == tip)

#ifndef PROPERTY
#define PROPERTY (one_block_per_height && no_old_authority && clients_can_cross && provider_order_is_kept)
#endif

never { do :: assert(PROPERTY) od }
