/*
 * The seats while an update is held: stake moves and keys are dropped, validators are shed and heard from again,
 * and the chain may upgrade from version 2. Whether a block holds its update is free, so it leaves out who is live.
 * activeset.pml has the cap outside a hold. Rules are removed as there, with -DWITHOUT=NAME.
 */

#define CAP_OF_HELD    1 /* the cap, and each seat that is given back, are of the last offer that was applied */
#define STILL_OFFERED  2 /* a heartbeat seats only a key that the source still offers */
#define UNKNOWN_STAYS  3 /* a hold changes no seat of a set from which version 2 has shed */
#define QUIET_IN_HOLD  4 /* the source is told of no set during a hold */
#define TELL_AT_END    5 /* and is told when the hold ends, even if that changes no seat */

#ifndef WITHOUT
#define WITHOUT 0
#endif
#define RULE(name) (WITHOUT != name)

/* Three validators have a stake of 0, 1 or 2. The others have 3, and are never shed. */
#define N 3
#define Total(set) (3 + set[0] + set[1] + set[2])
#define Same(a, b) (a[0] == b[0] && a[1] == b[1] && a[2] == b[2])

byte offer[N] = 1, seat[N] = 1, unseated[N];
bool shed[N], held, upgraded, unknown;

/* What the properties watch. */
byte applied[N] = 1, told[N] = 1;
bool overCap, droppedSeated, toldInHold;

active proctype world() {
	byte v, i, whole[N], before[N];
	bool wasHeld, mayChange;
	do
	/* Keeper.doubtUnseated */
	:: atomic { !upgraded -> upgraded = true; unknown = shed[0] || shed[1] || shed[2] }

	/* A block: situation.follow, and Keeper.activate */
	:: atomic {
		select(v : 0 .. 2);
		select(i : 0 .. 2);
		offer[v] = i;
		wasHeld = held;
		if
		:: held = true
		:: held = false; unknown = false
		fi;
		for (i : 0 .. N - 1) {
			before[i] = seat[i];
			applied[i] = (held -> applied[i] : offer[i]);
			unseated[i] = (RULE(CAP_OF_HELD) && upgraded && !unknown -> unseated[i] : shed[i] * offer[i]);
			whole[i] = (held -> seat[i] + unseated[i] : offer[i])
		}

		mayChange = !held || upgraded && !(RULE(UNKNOWN_STAYS) && unknown);
		select(v : 0 .. 2);
		if
		:: mayChange && !shed[v] && whole[v] > 0 && shed[0] * whole[0] + shed[1] * whole[1] + shed[2] * whole[2] + whole[v] <= Total(whole) / 3 ->
			shed[v] = true
		:: mayChange && shed[v] && (offer[v] > 0 || !RULE(STILL_OFFERED)) -> /* a heartbeat */
			shed[v] = false
		:: skip
		fi;
		for (i : 0 .. N - 1) {
			unseated[i] = shed[i] * whole[i];
			seat[i] = whole[i] - unseated[i]
		}
		overCap = held && Total(seat) < Total(before) && Total(seat) < Total(applied) - Total(applied) / 3;
		droppedSeated = seat[v] > before[v] && offer[v] == 0;

		if
		:: (!held || !RULE(QUIET_IN_HOLD)) && !Same(seat, before) || RULE(TELL_AT_END) && wasHeld && !held ->
			toldInHold = held;
			for (i : 0 .. N - 1) { told[i] = seat[i] }
		:: else
		fi;

		for (i : 0 .. N - 1) { whole[i] = 0; before[i] = 0 } /* for fewer states */
		v = 0; wasHeld = false; mayChange = false }
	od
}

/* ---- The properties ---- */

#define a_hold_keeps_its_cap (!overCap)
#define no_held_stake_sits   (seat[0] <= applied[0] && seat[1] <= applied[1] && seat[2] <= applied[2])
#define the_dropped_stay_out (!droppedSeated)
#define the_source_is_told   (!toldInHold && (held || Same(told, seat)))

#ifndef PROPERTY
#define PROPERTY (a_hold_keeps_its_cap && no_held_stake_sits && the_dropped_stay_out && the_source_is_told)
#endif

never { do :: assert(PROPERTY) od }
