/*
 * An overlap, in three parts: who makes a quorum, whose turn it is to propose, and its life from L until the changeover settles.
 * Rules are removed as in activeset.pml, with -DWITHOUT=NAME.
 */

#define SCALED           1 /* the new powers are scaled by more than six times the number of old seats */
#define COUNTERWEIGHT    2 /* a seat that never signs has twice their power, if the new total is a multiple of three */
#define SIT_OUT          3 /* the old seats miss the first block after each change of members */
#define EXACT_FIRST      4 /* they are first seated at L+2 */
#define STAY_IN_OVERLAP  5 /* an old validator is not released while it has one */
#define CARRY_OVER       6 /* a second handoff's overlap takes over the seats of the first */
#define SETTLE_AFTER_END 7 /* the unbonding period is counted from the overlap's end */

#ifndef WITHOUT
#define WITHOUT 0
#endif
#define RULE(name) (WITHOUT != name)

/* What the properties watch. */
bool tipped, oldProposed, inexact, stranded, unpunished;

/* Overlap.Beside: any group of a new set with a total of up to 12, with any of up to four old seats. */
inline quorums() {
	byte own, group, seats, help;
	short scale, total;
	select(own : 1 .. 12);
	select(group : 0 .. own);
	select(seats : 1 .. 4);
	select(help : 0 .. seats);
	scale = (RULE(SCALED) -> 6 * seats + 1 : 1);
	total = own * scale + seats + (RULE(COUNTERWEIGHT) && own % 3 == 0 -> 2 * seats : 0);
	tipped = (3 * group > 2 * own) != (3 * (group * scale + help) > 2 * total) || (3 * group > own) != (3 * (group * scale + help) > total)
}

/* CometBFT's priorities, for two new validators and an old seat, which is the last. Either new one may be replaced in any block. */
#define OLD 2
#define Power(v) (v == OLD -> seated : 1000)
#define Newcomer (-2250)

inline turns() {
	short credit[3], mean, most, least;
	byte block, v, next;
	bool seated, changed;
	for (block : 1 .. 10) {
		atomic {
			if
			:: changed = false
			:: changed = true; select(v : 0 .. 1); credit[v] = Newcomer
			fi;
			if
			:: changed && RULE(SIT_OUT) -> seated = false; credit[OLD] = 0
			:: else -> credit[OLD] = (seated -> credit[OLD] : Newcomer); seated = true
			fi;
			most = credit[0]; least = credit[0];
			for (v : 1 .. 1 + seated) {
				most = (credit[v] > most -> credit[v] : most);
				least = (credit[v] < least -> credit[v] : least)
			}
			for (v : 0 .. OLD) { credit[v] = credit[v] / (most - least > 4000 -> 2 : 1) }
			mean = (credit[0] + credit[1] + credit[OLD]) / (2 + seated);
			next = 0;
			for (v : 0 .. 1 + seated) {
				credit[v] = credit[v] - mean + Power(v);
				next = (credit[v] > credit[next] -> v : next)
			}
			credit[next] = credit[next] - 2000 - seated;
			oldProposed = next == OLD
		}
	}
}

/*
 * Height 0 is L, and a height is also a time. A client trusts the old set, and its relayer offers only the newest header.
 * The old validators leave together, and only when released. There may be a second handoff, with an overlap of its own.
 */
#define UNBONDING 3

inline life() {
	byte height, handoff, ended, lastSigned;
	bool running = true, carried = true, hasSeat, left, settled;
	for (height : 1 .. 12) {
		atomic {
			hasSeat = running && carried && (height > handoff + 1 || !RULE(EXACT_FIRST));
			inexact = height == handoff + 1 && hasSeat;
			/* While the plan's overlap runs, every header but the first after a handoff takes the client across. */
			stranded = running && height > handoff + 1 && (!hasSeat || left);
			lastSigned = (hasSeat -> height : lastSigned);

			/* Evidence of the seat's last vote may come at any time within an unbonding period. */
			unpunished = settled && lastSigned > 0 && height < lastSigned + UNBONDING;

			if
			:: running -> running = false; ended = height /* its time is up, or governance ends it */
			:: running && handoff == 0 && height > 1 -> handoff = height; carried = RULE(CARRY_OVER)
			:: skip
			fi;
			if
			:: !running || !RULE(STAY_IN_OVERLAP) -> left = true
			:: skip
			fi;
			settled = (RULE(SETTLE_AFTER_END) -> !running && height >= ended + UNBONDING : height >= handoff + 1 + UNBONDING)
		}
	}
}

active proctype world() {
	if
	:: skip; quorums()
	:: skip; turns()
	:: skip; life()
	fi
}

/* ---- The properties ---- */

#define the_same_quorums      (!tipped)
#define no_old_seat_proposes  (!oldProposed)
#define first_set_is_exact    (!inexact)
#define clients_can_skip      (!stranded)
#define the_old_stake_answers (!unpunished)

#ifndef PROPERTY
#define PROPERTY (the_same_quorums && no_old_seat_proposes && first_set_is_exact && clients_can_skip && the_old_stake_answers)
#endif

never { do :: assert(PROPERTY) od }
